package dev.holdfast.client;

import static dev.holdfast.client.LocalCluster.ROOT;
import static dev.holdfast.client.LocalCluster.eventually;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.client.HoldfastException.Refused;
import dev.holdfast.client.LocalCluster.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The quickstart's jar on a real cluster, used as the quickstart and the guide say. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuthorsIT {
  record Bid(String bidder, long amount) {}

  static final Route<Bid, Bid> BID = Route.post("/auctions/{id}/bids", Bid.class, Bid.class);
  static final Route<Void, Bid> BEST = Route.get("/auctions/{id}", Bid.class);

  record NotedBid(String bidder, long amount, String note) {}

  @TempDir static Path folder;
  @AutoClose static LocalCluster cluster;
  @AutoClose static Holdfast holdfast;

  @BeforeAll
  static void start() throws IOException {
    Path jar =
        Files.copy(
            ROOT.resolve("examples/quickstart/target/auctions.jar"), folder.resolve("app.jar"));
    cluster = new LocalCluster(folder.resolve("cluster"), jar);
    String[] nodes = cluster.nodes.stream().map(Node::http).toArray(String[]::new);
    holdfast = Holdfast.at(nodes).build();
  }

  @Test
  @Order(1)
  void theQuickstartsRequestsGetTheAnswersThatItShows() throws Exception {
    List<String> lines =
        Documents.blocksOf("docs/quickstart.md", "console").getFirst().text().lines().toList();
    for (int i = 0; i < lines.size(); i += 2) {
      String command = lines.get(i).substring("$ ".length());
      assertThat(shell(command.replace("http://127.0.0.1:7000", cluster.nodes.getFirst().http())))
          .isEqualTo(lines.get(i + 1));
    }
    assertThat(shell("curl -i -X PUT " + cluster.nodes.getFirst().http() + "/auctions/lamp"))
        .contains(" 405 ", "allow: GET, HEAD");
  }

  @Test
  @Order(2)
  void callsGoStraightToTheirOwners() throws IOException {
    List<String> ids = IntStream.range(0, 60).mapToObj(i -> "lot" + i).toList();
    // A young cluster may still move a shard, and the client's map may lag that.
    eventually()
        .until(() -> {
          double before = cluster.total("holdfast_forwarded_requests_total");
          ids.forEach(
              id -> holdfast.send(BID.at(id).with(new Bid("b", System.currentTimeMillis()))));
          return cluster.total("holdfast_forwarded_requests_total") == before;
        });

    assertThat(holdfast.list("/auctions")).containsAll(ids).doesNotHaveDuplicates();
  }

  @Test
  @Order(3)
  void aRefusalSaysWhy() {
    holdfast.send(BID.at("vase").with(new Bid("first", 30)));
    String outcome;
    try {
      Bid accepted = holdfast.send(BID.at("vase").with(new Bid("second", 20)));
      outcome = "in the lead with " + accepted.amount();
    } catch (HoldfastException failure) {
      outcome =
          switch (failure) {
            case HoldfastException.Refused refused -> "refused: " + refused.code();
            case HoldfastException.NotRun _ -> "not run, so it is safe to send anew";
            case HoldfastException.OutcomeUnknown unknown -> "ask again with " + unknown.key();
            case HoldfastException.UnreadableAnswer made -> "accepted: " + made.body();
          };
    }

    assertThat(outcome).isEqualTo("refused: too_low");
    assertThatThrownBy(() -> holdfast.watch("/auctions/none/watch", _ -> {}).ended().join())
        .hasCauseInstanceOf(Refused.class)
        .hasMessageContaining("not_found");
  }

  /**
   * Every node is replaced under load, the first by {@code kill -9}, so each watch loses its own.
   */
  @Test
  @Order(4)
  void aStoredRecordGainsAFieldInARollingUpgradeWhileClientsBidAndWatch() throws Exception {
    Path next = buildTheGuidesNextVersion();
    holdfast.send(BID.at("untouched").with(new Bid("early", 5)));
    holdfast.send(BID.at("busy0").with(new Bid("b", 1)));
    var lead = new Lead();
    var stop = new AtomicBoolean();
    List<Future<Long>> bidders = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Watch watch = holdfast.watch("/auctions/busy0/watch", Bid.class, Bid.class, lead)) {
      try {
        IntStream.range(0, 12)
            .forEach(i -> bidders.add(threads.submit(() -> bid("busy" + i, stop))));
        Files.move(next, folder.resolve("app.jar"), ATOMIC_MOVE);
        for (Node node : cluster.nodes) {
          cluster.restart(node, node != cluster.nodes.getFirst());
        }
      } finally {
        stop.set(true);
      }
      for (int i = 0; i < bidders.size(); i++) {
        long last = bidders.get(i).get();
        assertThat(holdfast.send(BEST.at("busy" + i)).amount()).isEqualTo(last);
      }
      long last = bidders.getFirst().get();
      eventually().until(() -> lead.amount.get() == last || watch.ended().isDone());
      assertThat(watch.ended()).isNotDone();
    }

    var bid = Route.post("/auctions/{id}/bids", NotedBid.class, NotedBid.class);
    var best = Route.get("/auctions/{id}", NotedBid.class);
    assertThat(holdfast.send(best.at("untouched"))).isEqualTo(new NotedBid("early", 5, null));
    holdfast.send(bid.at("untouched").with(new NotedBid("late", 6, "at last")));
    assertThat(holdfast.send(best.at("untouched")).note()).isEqualTo("at last");
  }

  /**
   * Each bid beats the last by one, so one that ran twice would be refused, and a read must find
   * it. Its note is stored by new owners and skipped by old ones.
   */
  private static long bid(String id, AtomicBoolean stop) throws InterruptedException {
    var route = Route.post("/auctions/{id}/bids", NotedBid.class, Void.class);
    long amount = 1;
    do {
      holdfast.send(route.at(id).with(new NotedBid("b", ++amount, "note")));
      Thread.sleep(10);
      assertThat(holdfast.send(BEST.at(id))).isEqualTo(new Bid("b", amount));
    } while (!stop.get());
    return amount;
  }

  private static final class Lead implements Watch.Listener<Bid, Bid> {
    final AtomicLong amount = new AtomicLong();

    @Override
    public void view(long version, Bid view) {
      assertThat(view.amount())
          .isEqualTo(version)
          .isGreaterThanOrEqualTo(amount.getAndSet(version));
    }

    @Override
    public void change(long version, Bid change) {
      assertThat(change.amount()).isEqualTo(version).isEqualTo(amount.incrementAndGet());
    }
  }

  private static Path buildTheGuidesNextVersion() throws IOException {
    List<String> diff =
        Documents.blocksOf("docs/upgrading.md", "diff")
            .getFirst()
            .text()
            .lines()
            .map(line -> line.substring(1))
            .toList();
    String source = Documents.read("examples/quickstart/src/main/java/com/example/Auction.java");
    assertThat(source).contains(diff.getFirst());
    Path changed =
        Files.writeString(
            folder.resolve("Auction.java"), source.replace(diff.getFirst(), diff.getLast()));
    Path jar = Files.copy(folder.resolve("app.jar"), folder.resolve("next.jar"));
    String classes = folder.resolve("classes").toString();
    run("javac", "-cp", ROOT + "/api/target/holdfast-api.jar", "-d", classes, changed.toString());
    run("jar", "--update", "--file", jar.toString(), "-C", classes, ".");
    return jar;
  }

  static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private static String shell(String command) throws IOException {
    try (var out = new ProcessBuilder("bash", "-c", command).start().getInputStream()) {
      return new String(out.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
