package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades Holdfast itself, between two builds whose link versions and formats differ. */
class RollingUpgradeIT {
  private static final int SEATS = 60_000;

  @Test
  void anUpgradeARollbackAndAFinishedUpgradeFailNoRequest(@TempDir Path folder) throws Exception {
    Path next = NextBuild.compatible(folder);
    try (var site = new Site("rolling-upgrade", "--shards=6", "--heap=512m");
        var buyers = new Buyers(site)) {
      var operator = new Operator(site.node(0));
      int format = formatOf(site.node(0));

      restart(site, site.node(0), next);
      assertThat(operator.expect(1, "finish-upgrade"))
          .contains("Upgrade these nodes first", "n2, n3");
      site.allBut(site.node(0)).forEach(node -> restart(site, node, next));
      assertThat(operator.cleanStatus())
          .contains("holdfast-larkfield.jar", "run holdfast finish-upgrade");
      assertThat(formatOfBackup(next, site.node(0), folder.resolve("before"))).isEqualTo(format);

      site.cluster.nodes().forEach(node -> restart(site, node, NextBuild.PRESENT));
      site.cluster.nodes().forEach(node -> restart(site, node, next));
      operator.expect(0, "finish-upgrade");
      for (Node node : site.cluster.nodes()) {
        Site.await(node + " has raised its folder's format", () -> formatOf(node) == format + 1);
      }
      assertThat(formatOfBackup(next, site.node(0), folder.resolve("after"))).isEqualTo(format + 1);

      expectRefusal(site.node(2), NextBuild.PRESENT, "Its upgrade has been finished");
      restart(site, site.node(2), next);
      buyers.stopAndCheck();
    }
  }

  @Test
  void aBuildThatCannotJoinSaysWhyAndLeavesTheDiskAlone(@TempDir Path first, @TempDir Path second)
      throws Exception {
    try (var site = new Site("refused-upgrade", "--shards=6", "--heap=512m")) {
      Node node = site.node(2);

      expectRefusal(
          node, NextBuild.withOnlyTheNext("LINKS", first), "cannot share a cluster", "on n1, n2");
      expectRefusal(node, NextBuild.withOnlyTheNext("FORMATS", second), "one release at a time");

      restart(site, node, NextBuild.PRESENT);
    }
  }

  private static void restart(Site site, Node node, Path server) {
    assertThat(node.terminate()).isTrue();
    node.setServer(server);
    node.start();
    site.cluster.awaitFullStrength();
  }

  private static void expectRefusal(Node node, Path server, String... words) throws IOException {
    assertThat(node.terminate()).isTrue();
    List<String> before = filesOf(node);
    node.setServer(server);
    node.start();
    Site.await(node + " has stopped", () -> !node.isRunning());
    assertThat(node.log()).content().contains(words);
    assertThat(filesOf(node)).isEqualTo(before);
  }

  private static List<String> filesOf(Node node) throws IOException {
    try (Stream<Path> files = Files.walk(node.data())) {
      return files.map(it -> it + " " + it.toFile().lastModified()).sorted().toList();
    }
  }

  private static int formatOf(Node node) {
    try {
      return Integer.parseInt(
          Files.readAllLines(node.data().resolve("identity")).getFirst().replaceAll("\\D", ""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int formatOfBackup(Path server, Node node, Path folder) throws Exception {
    String admin = "--admin=" + node.admin().address().getAuthority();
    var backup =
        new ProcessBuilder(
            node.command().getFirst(),
            "-jar",
            server.toString(),
            "backup",
            folder.toString(),
            admin);
    assertThat(backup.inheritIO().start().waitFor()).isZero();
    return Json.integer(Json.parse(Files.readString(folder.resolve("backup.json"))), "format");
  }

  /**
   * One for each node. Like the clients, a buyer repeats a request at the next node until it is
   * answered.
   */
  private static final class Buyers implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Site site;
    private final String show;
    private final AtomicInteger seats = new AtomicInteger();
    private final Map<Integer, String> holds = new ConcurrentHashMap<>();
    private final List<CompletableFuture<Void>> running;
    private volatile boolean stopped;

    Buyers(Site site) {
      this.site = site;
      show = site.newShow(SEATS, 3_600_000);
      running =
          IntStream.range(0, 3)
              .mapToObj(node ->
                  CompletableFuture.runAsync(() -> buyFrom(node), Thread::startVirtualThread))
              .toList();
    }

    void stopAndCheck() {
      close();
      running.forEach(CompletableFuture::join);
      assertThat(holds).hasSize(seats.get()).hasSizeGreaterThan(100);
      holds.forEach((seat, hold) -> Site.expectHolder(site.node(seat % 3), show, seat, hold));
    }

    @Override
    public void close() {
      stopped = true;
    }

    private void buyFrom(int node) {
      while (!stopped && seats.get() < SEATS - 3) {
        int seat = seats.getAndIncrement();
        Call call = Call.hold(show, "buyer", seat).withKey("seat-" + seat);
        long deadline = Time.after(PATIENCE);
        Answer answer = site.node(node).ask(call);
        for (int attempt = 2; !answer.isDefinite() && Time.now() < deadline; attempt++) {
          Time.sleep(PAUSE);
          answer = site.node((node + attempt) % 3).ask(call.withAttempt(attempt));
        }
        holds.put(seat, Site.expect(201, answer).text("hold"));
        Time.sleep(PAUSE);
      }
    }
  }
}
