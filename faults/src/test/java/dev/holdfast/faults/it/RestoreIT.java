package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Provider.Verdict;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Larkfield, backed up during a sale and restored into a new cluster. */
@Timeout(600)
class RestoreIT {
  private static final int BUYERS = 8;

  @AutoClose private final Site site = new Site("backed-up", "--nodes=3");

  @Test
  void aRestoredBackupHoldsEveryHoldSavedBeforeItBegan(@TempDir Path folder) throws Exception {
    Node door = site.node(0);
    String show = site.newShow(100_000, 86_400_000);
    String unpaid = site.hold(door, show, "unlucky", 0);
    Site.await("its charge has been tried", () -> !site.calls("/charges", show).isEmpty());
    String chargeKey = site.calls("/charges", show).getFirst().key();

    var saved = new ConcurrentHashMap<Integer, String>();
    var seats = new AtomicInteger();
    var selling = new AtomicBoolean(true);
    Map<Integer, String> savedBefore;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable buyer =
          () -> {
            for (int seat; selling.get() && (seat = seats.incrementAndGet()) < 90_000; ) {
              saved.put(seat, Site.expect(201, Site.insist(door, holdOf(show, seat))).text("hold"));
            }
          };
      var buyers = Stream.generate(() -> threads.submit(buyer)).limit(BUYERS).toList();
      try {
        Site.await("the sale is under way", () -> saved.size() > 300);
        savedBefore = Map.copyOf(saved);
        // The backup has to find its way past a takeover.
        site.node(2).kill();
        assertThat(new Operator(door).expect(0, "backup", folder.toString()))
            .contains("It holds every write");
      } finally {
        selling.set(false);
      }
      for (Future<?> each : buyers) {
        each.get();
      }
    }

    try (var copy = new Site("restored", "--nodes=3", "--restore=" + folder)) {
      Node node = copy.node(1);
      savedBefore.forEach((seat, hold) -> Site.expectHolder(node, show, seat, hold));
      int anySeat = savedBefore.keySet().iterator().next();
      assertThat(Site.expect(201, Site.insist(node, holdOf(show, anySeat))).text("hold"))
          .as("a repeat of a request that the old cluster answered")
          .isEqualTo(savedBefore.get(anySeat));

      // The new cluster's first call must neither replace the old one's, nor share its key.
      String fresh = Site.expect(201, Site.insist(node, holdOf(show, 99_999))).text("hold");
      Site.awaitState(node, show, fresh, "paid");
      copy.provider.setPolicy((path, _) -> Verdict.of(path, true, 0));
      Site.awaitState(node, show, unpaid, "paid");
      assertThat(copy.calls("/charges", show))
          .allSatisfy(call ->
              assertThat(call.key().equals(chargeKey))
                  .isEqualTo(call.request().contains("unlucky")));
    }
  }

  private static Call holdOf(String show, int seat) {
    return Call.hold(show, "buyer", seat).withKey("seat-" + seat);
  }
}
