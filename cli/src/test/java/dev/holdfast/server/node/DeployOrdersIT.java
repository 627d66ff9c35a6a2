package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.coordinator.JarReport;
import dev.holdfast.coordinator.Relay;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.release.Build;
import dev.holdfast.json.Json;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the command says, and which jar a node runs, when deploys meet restarts and faults. */
class DeployOrdersIT extends DeployFixture {
  @Test
  void aNodeThatServesAndCannotHearOfARollbackFailsItAndIsNamed() throws Exception {
    try (Relay relay = cluster.restartLastBehindRelay()) {
      cluster.output("deploy", named("bad").toString());
      relay.cut(true);
      await(() -> jarsInStatus().size() == 2);

      assertThat(cluster.output(1, "deploy", "--rollback"))
          .contains("cut off from the coordinator", "n2")
          .doesNotContain("All ");
      assertThat(cluster.output(3, "status")).contains("perhaps on another jar: n2");

      relay.cut(false);
      await(() -> jarsInStatus().size() == 3);
      assertThat(cluster.output("deploy", "--rollback"))
          .contains("no further back", "All 3 running nodes have app");
    }
  }

  @Test
  void aJarThatAllNodesWereRestartedOnIsThatOfAnEmptiedOneWhateverItsOwn() throws Exception {
    cluster.output("deploy", named("deployed").toString());
    install(classesNamed("later"));
    cluster.stopNodes();
    cluster.awaitStarts(cluster.startNodes());
    assertThat(cluster.command("deploy", "--rollback"))
        .startsWith("1 ")
        .contains("changes nothing");

    cluster.nodes.getLast().close();
    Folders.deleteTree(folder.resolve("cluster/data2"));
    install(classesNamed("ancient"));
    cluster.restartLast();

    assertThat(jarsInStatus()).hasSize(3).containsOnly("app");
    await(() -> namesAtEachNode().stream().allMatch("\"later\""::equals));
  }

  @Test
  void aNodeLoadsOnlyTheJarThatItWillRun() throws Exception {
    String picky = "; if (app.setting(\"key\").isPresent()) throw new Error(\"too many keys\")";
    var _ = jarOf("picky", "", "", "", picky);
    install(folder.resolve("picky"));
    cluster.output("deploy", named("tolerant").toString());

    cluster.restartLast(Map.of("key", "old,new"));

    assertThat(jarsInStatus()).hasSize(3).containsOnly("tolerant.jar");
  }

  @Test
  void aRollbackGoesToTheJarThatWasSettledWhenTheOrderWasTaken() throws Exception {
    Path bundle = folder.resolve("bundle");
    var third = JarBundle.pack(named("third"), bundle);
    String order = new String(Json.write(third), StandardCharsets.UTF_8);
    String second = named("second").toString();

    var earlier = CompletableFuture.runAsync(() -> cluster.command("deploy", second));
    await(() -> cluster.admin(1, "GET", "/deployment", "").body().contains("second.jar"));
    await(() -> {
      cluster.admin(1, "PUT", "/jars/" + third.digest() + "/at/0", Files.readAllBytes(bundle));
      HttpResponse<String> answer = cluster.admin(1, "POST", "/deployment", order);
      return answer.statusCode() == 200;
    });
    earlier.join();
    cluster.output("deploy", folder.resolve("third.jar").toString());

    assertThat(cluster.output("deploy", "--rollback")).contains("have second.jar");
  }

  @Test
  void anOrderIsAnsweredBeforeItsBundleIsReadAndTheNextDeployFollowsABadOne() throws Exception {
    String digest = "a".repeat(64);
    cluster.admin(0, "PUT", "/jars/" + digest + "/at/0", "no bundle");

    String order = "{\"name\": \"no\\u0000file.jar\", \"digest\": \"%s\"}".formatted(digest);
    assertThat(cluster.admin(0, "POST", "/deployment", order).statusCode()).isEqualTo(200);

    await(() -> cluster.admin(0, "GET", "/deployment", "").body().contains("n0 says"));
    assertThat(cluster.output("deploy", named("next").toString())).contains("have next.jar");
  }

  @Test
  void onlyTheFirstNodeRunsAnyOfAJarThatFailsThereAndItGoesBackToTheSameLoad() throws Exception {
    String counts = "; new java.io.File(\"%s\", java.util.UUID.randomUUID().toString()).mkdirs()";
    Path goodLoads = folder.resolve("good-loads");
    Path badLoads = folder.resolve("bad-loads");
    cluster.output("deploy", jarOf("good", "", "", "", counts.formatted(goodLoads)).toString());
    Path bad = jarOf("bad", "", "", "if (true) throw new Error();", counts.formatted(badLoads));
    Folders.deleteTree(goodLoads);

    try (var _ = new Buyers()) {
      assertThat(cluster.output(1, "deploy", bad.toString())).contains("turns failed");
    }

    assertThat(badLoads.toFile().list()).hasSize(1);
    assertThat(goodLoads).doesNotExist();
    assertThat(cluster.command("deploy", "--rollback")).startsWith("1 ").contains("by itself");
  }

  @Test
  void aJarWhoseConstructorThrowsIsRefusedThoughNoRequestMeetsIt() throws Exception {
    Path broken =
        jarOf(
            "broken", it -> it.replace("soon = self", "if (true) throw new Error(); soon = self"));

    assertThat(cluster.output(1, "deploy", broken.toString())).contains("constructors of [till]");
  }

  @Test
  void aJarThatHadNoTrafficInItsTrialGoesBackOnceItsFirstTurnsFail() throws Exception {
    Path bad = jarOf("bad", "", "", "if (true) throw new Error();", "");
    assertThat(cluster.output("deploy", bad.toString())).contains("too few turns to judge");

    await(() -> cluster.call("POST", "/tills/t").statusCode() == 200);

    await(() -> namesAtEachNode().stream().allMatch("\"first\""::equals));
    assertThat(cluster.admin(0, "GET", "/deployment", "").body()).contains("turns failed");
    assertThat(cluster.command("deploy", "--rollback")).startsWith("1 ").contains("by itself");
  }

  @Test
  void soItDoesThoughItWasDeployedAgainAndAnotherWasRefused() throws Exception {
    Path bad = jarOf("bad", "", "", "if (true) throw new Error();", "");
    cluster.output("deploy", bad.toString());
    cluster.output("deploy", bad.toString());
    cluster.output(1, "deploy", jarOf("refused", "", "", "", "; throw new Error()").toString());

    await(() -> cluster.call("POST", "/tills/t").statusCode() == 200);

    await(() -> namesAtEachNode().stream().allMatch("\"first\""::equals));
  }

  @Test
  void soItDoesThoughTheNodeThatRunsThemHasBeenRestarted() throws Exception {
    cluster.output("deploy", jarOf("bad", "", "", "if (true) throw new Error();", "").toString());
    cluster.restartLast();
    await(() -> cluster.command("status").isEmpty());
    String till = awaitTillOwnedBy("n2");

    await(() -> cluster.call("POST", "/tills/" + till).statusCode() == 200);

    assertThat(cluster.admin(0, "GET", "/deployment", "").body()).contains("n2 says");
  }

  @Test
  void soDoesTheUnprovedJarThatItGoesBackTo() throws Exception {
    for (String name : List.of("bad", "worse")) {
      String fails = "if (true) throw new Error(\"%s\");".formatted(name);
      cluster.output("deploy", jarOf(name, "", "", fails, "").toString());
      assertThat(cluster.call("POST", "/tills/t").statusCode()).isEqualTo(500);
    }

    await(() -> cluster.call("POST", "/tills/t").statusCode() == 200);

    await(() -> namesAtEachNode().stream().allMatch("\"first\""::equals));
  }

  @Test
  void soDoesOneWhoseAuthenticatorFailsOnAnybodyButNotOneThatAStrangerMakesThrow()
      throws Exception {
    var _ = guarded("guarded", "false");
    install(folder.resolve("guarded"));
    cluster.stopNodes();
    cluster.awaitStarts(cluster.startNodes());
    cluster.output("deploy", guarded("picky", "knock.header(\"Token\").isPresent()").toString());
    for (int i = 0; i < 5; i++) {
      assertThat(cluster.call("GET", "/tills/t", "Token", "malformed").statusCode()).isEqualTo(500);
    }
    cluster.output("deploy", guarded("broken", "true").toString());

    await(() -> cluster.call("POST", "/tills/t").statusCode() == 200);

    await(() -> jarsInStatus().stream().allMatch("picky.jar"::equals));
    assertThat(cluster.admin(0, "GET", "/deployment", "").body()).contains("authenticator failed");
  }

  @Test
  void idleSocketsProveNoJar() throws Exception {
    var lines =
        IntStream.range(0, 20)
            .mapToObj(it -> cluster.watch("/tills/t" + it + "/line", new CopyOnWriteArrayList<>()))
            .toList();
    Path bad = jarOf("bad", "", "", "if (true) throw new Error();", "");

    assertThat(cluster.output("deploy", bad.toString())).contains("too few turns to judge");
    lines.forEach(WebSocket::abort);
  }

  @Test
  void theTurnsOfANodeThatHasSinceRestartedProveAJarToo() throws Exception {
    assertThat(cluster.output("deploy", named("good").toString())).contains("too few turns");
    cluster.restartLast();
    await(() -> cluster.command("status").isEmpty());
    String till = awaitTillOwnedBy("n2");

    for (int i = 0; i < 3; i++) {
      assertThat(cluster.call("POST", "/tills/" + till).statusCode()).isEqualTo(200);
    }

    await(() ->
        cluster
            .admin(0, "GET", "/deployment", "")
            .body()
            .contains("\"stagesDone\":" + JarReport.PROVED));
  }

  @Test
  void aJarIsNotJudgedLateWhileNodesMayRunAReleaseThatProvesNone() throws Exception {
    cluster.beginAnew(Build.FORMAT_WITH_PROOFS - 1);
    await(() -> cluster.command("status").isEmpty());

    assertThat(cluster.output("deploy", named("good").toString())).doesNotContain("goes back");
  }

  private String awaitTillOwnedBy(String node) {
    Supplier<Optional<String>> search =
        () ->
            IntStream.range(0, 40)
                .mapToObj(it -> "t" + it)
                .filter(it ->
                    cluster
                        .admin(0, "GET", "/objects/till/" + it, "")
                        .body()
                        .contains("\"owner\":\"" + node))
                .findFirst();
    await(() -> search.get().isPresent());
    return search.get().orElseThrow();
  }

  private Path guarded(String name, String throwsIf) throws Exception {
    String guard =
        "; app.authenticator(knock -> { if (%s) throw new Error(); return Optional.of(\"a\"); })"
            .formatted(throwsIf);
    return jarOf(name, "", "", "", guard);
  }

  private Path named(String name) throws Exception {
    return jarOf(name, "", "", "", NAMED.formatted(name));
  }

  private void install(Path classes) throws Exception {
    Folders.deleteTree(folder.resolve("cluster/app"));
    Files.move(classes, folder.resolve("cluster/app"));
  }
}
