package dev.holdfast.runtime.object.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.StoppedObject.Cause;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node has 4 MB of room. Turns block by running the rest of the test within themselves. */
class OverdueTurnsTest {
  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
  private int gapMillis = 20;

  /** Or the bound on what one node forwards to one shard would be met first. */
  private boolean throughBothNodes;

  private int sent;
  private Runnable afterEachGap = () -> {};

  @Test
  void blockedTurnsDoNotKeepTheRoomBeyondTheirDeadline() {
    gapMillis = 3000;
    whileBlocked(
        10,
        250_000,
        () -> {
          rig.passMillis(12_000);
          assertThat(send("innocent", 250_000, () -> {}).status).isEqualTo(200);
        });

    assertThat(countOf("blocked10")).as("the oldest, which was left to finish").isEqualTo("1");
    rig.passMillis(11_000);
    assertThat(countOf("blocked4")).as("one that was given up").isEqualTo("0");
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"60, 100000, 500", "500, 10000, 10"})
  void aStreamOfRequestsThatBlockLeavesRoomForOtherRoutes(int turns, int bodyBytes, int gap) {
    var statuses = new ArrayList<Integer>();
    gapMillis = gap;
    throughBothNodes = true;
    afterEachGap = () -> statuses.add(read("bystander", 100_000).status);

    whileBlocked(turns, bodyBytes, () -> {});

    assertThat(statuses).hasSize(turns).containsOnly(200);
  }

  @Test
  void turnsThatNeverEndDoNotKeepTheirRoutesShareFromTheNextOwner() {
    throughBothNodes = true;
    whileBlocked(
        7,
        250_000,
        () -> {
          assertThat(send("innocent", 250_000, () -> {}).status).isEqualTo(429);
          rig.takeOver(rig.b);
          rig.takeOver(rig.a);
          assertThat(send("innocent", 250_000, () -> {}).status).isEqualTo(200);
        });
  }

  @Test
  void requestsBehindABlockedTurnLeaveOnceTheyArePastTheirDeadline() {
    whileBlocked(
        1,
        0,
        () -> {
          IntStream.range(0, 4).forEach(_ -> send("blocked1", 200_000, () -> {}));
          rig.passMillis(9000);
          assertThat(rig.a.shards.stats().waitingBytes()).isGreaterThan(800_000);
          rig.passMillis(3000);
          assertThat(rig.a.shards.stats().waitingBytes()).isLessThan(10_000);
        });

    assertThat(countOf("blocked1")).isEqualTo("1");
  }

  @Test
  void requestsThatSpinAreGivenUpUntilTheirRouteIsOpen() {
    whileBlocked(
        30,
        0,
        () -> {
          rig.workersSpin = true;
          rig.passMillis(12_000);
          assertThat(count(Cause.STUCK)).isEqualTo(Bulkhead.TURNS_WHILE_SPINNING_MAX - 1);
        });
  }

  @Test
  void manySlowTurnsThatHoldLittleAreLeftToFinish() {
    whileBlocked(100, 5_000, () -> rig.passMillis(15_000));

    assertThat(IntStream.rangeClosed(1, 100)).allMatch(n -> countOf("blocked" + n).equals("1"));
  }

  @Test
  void turnsThatFillTheRoomAndEndInTimeAreLeftToFinish() {
    rig.workersSpin = true;
    whileBlocked(7, 240_000, () -> rig.passMillis(9000));

    assertThat(IntStream.rangeClosed(1, 7)).allMatch(n -> countOf("blocked" + n).equals("1"));
  }

  @Test
  void aTimerThatFindsNoThreadIsStillWaitedForByRequests() {
    var roomy = new Rig();
    var seen = new ArrayList<List<String>>();
    roomy.turn("x", x -> x.timers.set("expiry", Duration.ofSeconds(5)));
    var meanwhile =
        new FutureTask<>(
            () -> {
              roomy.workersSpin = true;
              roomy.passMillis(6500);
              roomy.owner().send(roomy.get("x", x -> seen.add(x.diary())));
            },
            true);
    var blockers = new ArrayDeque<>(IntStream.range(0, 40).mapToObj(n -> "b" + n).toList());
    blockers.forEach(id -> roomy.turn(id, it -> it.count.add(1)));
    Runnable next =
        () -> {
          roomy.turn(blockers.remove(), it -> it.timers.set("blocks", Duration.ZERO));
          roomy.passMillis(20);
        };
    roomy.onLine = _ -> (blockers.isEmpty() ? meanwhile : next).run();

    next.run();
    assertThat(meanwhile).succeedsWithin(Duration.ZERO);
    roomy.passMillis(3000);

    assertThat(seen).containsExactly(List.of("expiry"));
  }

  /** What is asserted within a turn would only fail that turn, so it is carried out of them all. */
  private void whileBlocked(int turns, int bodyBytes, Runnable meanwhile) {
    var outcome = new FutureTask<>(meanwhile, true);
    // Hundreds of turns within each other need more than the usual stack.
    var deep = new FutureTask<>(() -> block(turns, bodyBytes, outcome), true);
    Thread.ofPlatform().stackSize(64 << 20).start(deep);
    assertThat(deep).succeedsWithin(Duration.ofMinutes(5));
    assertThat(outcome).succeedsWithin(Duration.ZERO);
  }

  private void block(int turns, int bodyBytes, Runnable meanwhile) {
    Runnable rest =
        () -> {
          rig.passMillis(gapMillis);
          afterEachGap.run();
          block(turns - 1, bodyBytes, meanwhile);
        };
    if (turns == 0) {
      meanwhile.run();
    } else if (send("blocked" + turns, bodyBytes, rest).status == 429) {
      rest.run();
    }
  }

  private Rig.Answer send(String id, int bodyBytes, Runnable handler) {
    ObjectRequest small =
        rig.post(
            id,
            thing -> {
              long count = thing.count.next();
              handler.run();
              return count;
            });
    var entry = throughBothNodes && sent++ % 2 == 1 ? rig.b : rig.a;
    return entry.send(
        new ObjectRequest(
            small.object(), "POST", small.target(), new byte[bodyBytes], null, false));
  }

  private Rig.Answer read(String id, int bodyBytes) {
    ObjectRequest small = rig.get(id, it -> it.count.get());
    return rig.a.send(
        new ObjectRequest(small.object(), "GET", small.target(), new byte[bodyBytes], null, false));
  }

  private String countOf(String id) {
    return rig.a.send(rig.get(id, it -> it.count.get())).body;
  }

  private long count(Cause cause) {
    return rig.a.shards.stopped().stream().filter(it -> it.cause() == cause).count();
  }
}
