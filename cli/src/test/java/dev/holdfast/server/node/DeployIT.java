package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.folder.Folders;
import java.lang.management.ManagementFactory;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

/** Whole nodes, which take jars that are compiled here while they serve. */
class DeployIT extends DeployFixture {
  /** A route whose reply has what relocating Jackson makes of an annotation. */
  private static final String RELOCATED =
      """
      .get("/tills/{id}/card", (_, _) -> Reply.ok(new Card("visa", "1234"))); }
      record Card(String kind, @JsonIgnore String pin) {}
      @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
      @interface JacksonAnnotation {}
      @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
      @JacksonAnnotation @interface JsonIgnore {}
      void unused() {
      """;

  @Test
  void aNewRouteWorksWhileWritesWatchersAndSocketsGoOnAndARollbackTakesItAway() throws Exception {
    List<String> seen = new CopyOnWriteArrayList<>();
    var watcher = cluster.watch("/tills/t0/total", seen);
    Path next = jarOf("next", "", "", "", NAMED.formatted("next") + NAMED.replace("name", "new"));

    try (var buyers = new Buyers();
        var _ = new Talker()) {
      assertThat(cluster.output("deploy", next.toString()))
          .contains("Trying it on", "All 3 running nodes have next.jar")
          .doesNotContain("rollback");
      assertThat(namesAtEachNode()).containsOnly("\"next\"");
      assertThat(cluster.call("GET", "/tills/a/new").statusCode()).isEqualTo(200);
      assertThat(cluster.output("status")).contains("next.jar");
      assertThat(cluster.output("deploy", next.toString())).doesNotContain("Trying");

      for (int repeats = 0; repeats < 2; repeats++) {
        assertThat(cluster.output("deploy", "--rollback")).contains("All 3 running nodes have app");
        assertThat(namesAtEachNode()).containsOnly("\"first\"");
      }
      assertThat(cluster.call("GET", "/tills/a/new").statusCode()).isEqualTo(404);
      assertThat(buyers.failures).isEmpty();
    }

    String total = cluster.call("GET", "/tills/t0").body();
    await(() -> seen.getLast().contains(total));
    assertThat(watcher.isInputClosed()).isFalse();
  }

  @Test
  void aJarWhoseTurnsFailGoesNoFurtherThanTheFirstNodeThoughItWasCopiedOverTheirOwn()
      throws Exception {
    Path broken =
        jarOf("broken", "", "", "if (true) throw new Error();", NAMED.formatted("broken"));
    Folders.deleteTree(folder.resolve("cluster/app"));
    Files.move(folder.resolve("broken"), folder.resolve("cluster/app"));

    try (var buyers = new Buyers()) {
      assertThat(cluster.output(1, "deploy", broken.toString()))
          .contains("turns failed", "All 3 running nodes have app")
          .doesNotContain("Switching all");
      assertThat(buyers.failures).isNotEmpty().containsOnly(500);
    }

    assertThat(namesAtEachNode()).containsOnly("\"first\"");
    assertThat(cluster.output("status")).contains("The deploy of broken.jar");

    cluster.stopNodes();
    cluster.awaitStarts(cluster.startNodes());
    await(() -> namesAtEachNode().stream().allMatch("\"first\""::equals));
  }

  @Test
  void aJarWhoseTurnsHangGoesNoFurtherEitherAndItsObjectsGoOn() throws Exception {
    String hang = "while (total() > 0) java.util.concurrent.locks.LockSupport.park();";
    Path hanging = jarOf("hanging", "", "", hang, "");

    try (var _ = new Buyers()) {
      assertThat(cluster.output(1, "deploy", hanging.toString()))
          .contains("turns hung", "All 3 running nodes have app")
          .doesNotContain("Switching all");
    }

    await(() ->
        IntStream.range(0, 20)
            .allMatch(it -> cluster.call("POST", "/tills/t" + it).statusCode() == 200));
  }

  @Test
  void aJarThatIsDamagedOrRefusedChangesNothing() throws Exception {
    String history = cluster.admin(0, "GET", "/schemas", "").body();
    Path cut = jarOf("cut", "", "", "", "");
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), 500));
    Path retyped = jarOf("retyped", "", "", "", "; app.type(\"drawer\", self -> self)");
    Path throwing = jarOf("throwing", "", "", "", "; if (true) throw new Error(\"no licence\")");
    Path relocated = jarOf("relocated", "", "", "", RELOCATED);

    assertThat(cluster.output("check-app", relocated.toString())).contains("relocate neither");
    assertThat(cluster.output(1, "deploy", relocated.toString())).contains("relocate neither");
    assertThat(cluster.command("deploy", cut.toString())).startsWith("1 ").contains("whole jar");
    assertThat(cluster.output("check-app", retyped.toString()))
        .contains("changes the types of object, which needs the nodes to be restarted");
    assertThat(cluster.output(1, "deploy", retyped.toString()))
        .contains("changes the types of object", "restarted");
    assertThat(cluster.output(1, "deploy", throwing.toString())).contains("no licence");
    assertThat(cluster.command("deploy", "--rollback")).contains("no earlier jar");

    assertThat(namesAtEachNode()).containsOnly("\"first\"");
    assertThat(cluster.admin(0, "GET", "/schemas", "").body()).isEqualTo(history);
  }

  @Test
  void anObjectThatARollbackLeavesWaitingWasWarnedOfAndGoesOnUnderTheNextDeploy() throws Exception {
    Path wider = jarOf("wider", ", String note", ", \"filled\"", "", "");
    Path renamed = jarOf("renamed", ", String memo", ", null", "", "");
    String risk = "anything in the cell till/sum fills value.note";

    assertThat(cluster.output("check-app", wider.toString()))
        .contains("admitted", risk)
        .doesNotContain("restart");
    assertThat(cluster.output("deploy", wider.toString())).contains(risk);
    assertThat(cluster.call("POST", "/tills/a").body()).isEqualTo("1");
    assertThat(cluster.output(1, "deploy", renamed.toString())).contains("may be a rename");

    assertThat(cluster.output("deploy", "--rollback")).contains("have app");
    assertThat(cluster.call("POST", "/tills/a/soon").statusCode()).isEqualTo(204);
    assertThat(cluster.call("GET", "/tills/a").statusCode()).isEqualTo(503);

    assertThat(cluster.output("deploy", wider.toString())).contains("have wider.jar");
    await(() -> cluster.call("GET", "/tills/a").body().equals("2"));
  }

  @Test
  void aNodeRunsWhicheverJarItWasGivenLast() throws Exception {
    cluster.nodes.getLast().close();
    cluster.output("deploy", jarOf("next", "", "", "", NAMED.formatted("next")).toString());

    cluster.restartLast();
    assertThat(namesAtEachNode()).as("after being away").containsOnly("\"next\"");

    cluster.nodes.getLast().close();
    Folders.deleteTree(folder.resolve("cluster/data2"));
    cluster.restartLast();
    assertThat(cluster.output("deploy", "--rollback")).contains("have app");
    cluster.output("deploy", folder.resolve("next.jar").toString());

    cluster.stopNodes();
    try (var copies = Files.list(folder.resolve("cluster/data1/jars"))) {
      for (Path copy : copies.toList()) {
        Files.writeString(copy, "damaged");
      }
    }
    cluster.awaitStarts(cluster.startNodes());
    await(() -> namesAtEachNode().stream().allMatch("\"next\""::equals));

    Folders.deleteTree(folder.resolve("cluster/app"));
    Files.move(classesNamed("own"), folder.resolve("cluster/app"));
    cluster.restartLast();
    cluster.restartLast();
    await(() -> jarsInStatus().equals(List.of("next.jar", "next.jar", "app")));
  }

  @Test
  void anObjectInMemoryWaitsIfTheNextJarHasMovedWhatItNeverCopied() throws Exception {
    Path both =
        jarOf(
            "both",
            source -> source.replace("soon = self", "self.cell(\"copy\", Sum.class); soon = self"));
    Path moved =
        jarOf(
            "moved",
            source ->
                source
                    .replace("cell(\"sum\"", "cell(\"copy\"")
                    .replace("app.type(", "app.moved(\"till/sum\", \"till/copy\"); app.type("));
    cluster.output("deploy", both.toString());
    assertThat(cluster.call("POST", "/tills/a").body()).isEqualTo("1");

    assertThat(cluster.output("deploy", moved.toString())).contains("the successor of the cell");

    assertThat(cluster.call("GET", "/tills/a").statusCode()).isEqualTo(503);
  }

  @Test
  void deploysLeaveNoClassesOrFilesBehind() throws Exception {
    for (int i = 0; i < 6; i++) {
      cluster.output("deploy", jarOf("v" + i, "", "", "", NAMED.formatted(i)).toString());
      assertThat(namesAtEachNode()).containsOnly("\"" + i + "\"");
    }

    await(() -> loadsInMemory() <= 2 * TestCluster.NODES);
    await(() -> Folders.list(folder.resolve("cluster/data1/jars")).size() == 2);
  }

  /** Keeps sending on one socket. Each message must get the next total, and nothing else come. */
  private final class Talker implements AutoCloseable {
    private final List<String> heard = new CopyOnWriteArrayList<>();
    private final WebSocket line = cluster.watch("/tills/talk/line", heard);
    private final AtomicInteger sent = new AtomicInteger();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();

    Talker() {
      var _ = clock.scheduleWithFixedDelay(this::send, 0, 10, TimeUnit.MILLISECONDS);
    }

    private void send() {
      line.sendText("more", true).join();
      sent.incrementAndGet();
    }

    @Override
    public void close() {
      clock.close();
      send();
      await(() -> heard.size() >= sent.get());
      assertThat(heard)
          .isEqualTo(IntStream.rangeClosed(1, sent.get()).mapToObj(Integer::toString).toList());
    }
  }

  private static long loadsInMemory() throws Exception {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return histogram
        .lines()
        .filter(it -> it.endsWith("sandbox.ApplicationLoader"))
        .mapToLong(it -> Long.parseLong(it.strip().split(" +", -1)[1]))
        .sum();
  }
}
