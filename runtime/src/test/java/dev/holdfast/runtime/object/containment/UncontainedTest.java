package dev.holdfast.runtime.object.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/**
 * Mistakes and attacks that still reach beyond their objects. A test that expects a bug is skipped
 * while its bug is there, and fails the build once it is not. The node has 4 MB of room, and a turn
 * blocks by running the rest of the test within itself.
 */
class UncontainedTest {
  private static boolean isStackFull;

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
  private int deaths;

  @Test
  void anObjectThatLeaksIntoAStaticFieldCostsOnlyAFewOwners() {
    int[] keptInProcess = {0};
    for (int i = 0; i < 1000; i++) {
      rig.turn(
          "leaky",
          _ -> {
            if (++keptInProcess[0] == 90) {
              rig.heapShortages++;
            } else if (keptInProcess[0] == 100) {
              keptInProcess[0] = 0;
              exhaustHeap();
            }
          });
      rig.passMillis(1000);
    }

    expectBug(deaths >= 10 && stopped().isEmpty(), "084-a-leak-in-an-objects-fields");
  }

  @Test
  void aSlowTurnIsNotQuarantinedForHeapsThatAStaticFieldExhaustsBesideIt() {
    rig.onLine =
        _ -> {
          rig.passMillis(50);
          if (deaths < 2) {
            exhaustHeap();
          }
        };
    rig.turn("innocent", it -> it.timers.set("slow", Duration.ZERO));
    rig.passMillis(5000);

    expectBug(stopped().contains("innocent"), "086-an-innocent-object-was-quarantined");
  }

  @Test
  void aStreamOfRequestsThatBlockLeavesRoomForOthers() {
    var statuses = new ArrayList<Integer>();
    blockEachHalfSecond(60, statuses);

    // In the last ten seconds, well after the first turns were given up.
    long refused = statuses.stream().skip(40).filter(it -> it == 429).count();
    expectBug(refused > 0, "089-blocked-turns-filled-the-room");
  }

  @Test
  void timersThatSpinDoNotKeepTheirHandlerFromOtherObjects() {
    assertThat(aQuickTimerFiresBeside(40)).isTrue();
  }

  @Test
  void norDoOverAHundredOfThem() {
    assertThat(aQuickTimerFiresBeside(160)).isTrue();
  }

  @Test
  void aFurtherSpinnerIsGivenUpOnceAndThenWaitsWhileQuickTimersGoOn() {
    var lines = new ArrayList<String>();
    var linesWhileSpinning = new ArrayList<String>();
    rig.onLine =
        line -> {
          lines.add(line);
          if (line.equals("spin") && lines.size() < 160) {
            rig.passMillis(200);
          } else if (line.equals("spin") && lines.size() == 160) {
            rig.workersSpin = true;
            rig.passMillis(120_000);
            linesWhileSpinning.addAll(lines.subList(160, lines.size()));
            rig.workersSpin = false;
          } else if (line.equals("further") && rig.workersSpin) {
            rig.passMillis(15_000);
            rig.replaceRunningLoad();
            throw new IllegalStateException("stopped, as a node does it");
          }
        };
    rig.turn("further", it -> it.timers.set("further", Duration.ofSeconds(30)));
    rig.turn("innocent", it -> it.timers.set("first", Duration.ofSeconds(90)));
    rig.turn("another", it -> it.timers.set("second", Duration.ofSeconds(100)));
    for (int i = 1; i <= 160; i++) {
      Duration delay = Duration.ofMillis(100L * i);
      rig.turn("spinner" + i, it -> it.timers.set("spin", delay));
    }
    rig.takeOver(rig.b); // So that all count as new objects, as one that was given up does.

    rig.passMillis(60_000);

    assertThat(linesWhileSpinning).containsExactly("further", "first", "second");
    assertThat(lines).filteredOn("further"::equals).hasSize(2);
    assertThat(rig.diary("further")).containsExactly("further");
    assertThat(lines).filteredOn("spin"::equals).as("its stop undid no other").hasSize(160);
  }

  private boolean aQuickTimerFiresBeside(int spinners) {
    var lines = new ArrayList<String>();
    var linesWhileSpinning = new ArrayList<String>();
    rig.onLine =
        line -> {
          lines.add(line);
          if (line.equals("spin") && lines.size() < spinners) {
            rig.passMillis(200);
          } else if (line.equals("spin")) {
            rig.workersSpin = true;
            rig.passMillis(120_000);
            linesWhileSpinning.addAll(lines);
            rig.workersSpin = false;
          }
        };
    rig.turn("innocent", it -> it.timers.set("quick", Duration.ofSeconds(30)));
    for (int i = 1; i <= spinners; i++) {
      Duration delay = Duration.ofMillis(100L * i);
      rig.turn("spinner" + i, it -> it.timers.set("spin", delay));
    }
    rig.passMillis(60_000);

    assertThat(linesWhileSpinning).hasSizeGreaterThanOrEqualTo(spinners);
    assertThat(rig.diary("innocent")).as("once they have ended").containsExactly("quick");
    return linesWhileSpinning.contains("quick");
  }

  /** A real overflow could strike a class of the JDK's, which the other tests need. */
  @Test
  void anOverflowWhileAClassIsInitializedFailsOnlyItsOwnTurn() {
    isStackFull = true;
    assertThat(rig.a.send(rig.post("deep", _ -> FirstUsed.TEXT)).status).isEqualTo(500);
    isStackFull = false;

    int status = rig.a.send(rig.post("innocent", _ -> FirstUsed.TEXT)).status;

    expectBug(status == 500, "an-overflow-left-a-lock-held");
  }

  private static final class FirstUsed {
    static final String TEXT = make();

    private static String make() {
      if (isStackFull) {
        throw new StackOverflowError();
      }
      return "made";
    }
  }

  private static void expectBug(boolean shows, String journalFile) {
    assertThat(shows).as("the known bug still shows").isTrue();
    Assumptions.abort("known bug: journal/bugs/" + journalFile + ".md");
  }

  /** Notes what a bystander is told after each. */
  private void blockEachHalfSecond(int requests, List<Integer> statuses) {
    Runnable rest =
        () -> {
          rig.passMillis(500);
          statuses.add(send("bystander", 100_000, () -> {}));
          blockEachHalfSecond(requests - 1, statuses);
        };
    if (requests > 0 && send("blocked" + requests, 100_000, rest) == 429) {
      rest.run();
    }
  }

  private int send(String id, int bodyBytes, Runnable handler) {
    ObjectRequest small =
        rig.post(
            id,
            _ -> {
              handler.run();
              return "done";
            });
    var body = new byte[bodyBytes];
    return rig.a.send(new ObjectRequest(small.object(), "POST", small.target(), body, null, false))
        .status;
  }

  private void exhaustHeap() {
    deaths++;
    rig.fates.put(rig.log.owner(), Fate.OUT_OF_MEMORY);
    rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
  }

  private List<String> stopped() {
    return rig.owner().shards.stopped().stream().map(it -> it.object().id()).toList();
  }
}
