package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Message;
import dev.holdfast.api.Sender;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** An object that fills a bound which it shares is refused, and its neighbours are not. */
class NeighboursTest {
  private static final int BACKLOG = 320;

  private Rig rig = new Rig(limits(Rig.TINY_WINDOWS.windowBytes()), Rig.SERVICE);

  @Test
  void blockedTurnsWithLargeBodiesLeaveRoomForSmallRequests() {
    for (int i = 0; i < 10; i++) {
      ObjectRequest small = rig.post("blocked" + i, _ -> "done");
      var large =
          new ObjectRequest(small.object(), "POST", small.target(), new byte[900_000], null, false);
      if (rig.a.submit(large).status == 0) {
        var _ = rig.stallWorker();
      }
      // The client is told 503 at its deadline, but the body stays with the blocked object.
      rig.passMillis(11_000);
    }

    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
  }

  @Test
  void largeMessagesToBlockedObjectsLeaveRoomForSmallRequests() {
    for (int i = 0; i < 3; i++) {
      String blocked = "blocked" + i;
      var _ = rig.a.submit(rig.get(blocked, _ -> ""));
      var _ = rig.stallWorker();
      rig.turn("x", x -> x.notes.send(blocked, "m".repeat(800_000)));
      rig.passMillis(1500);
    }

    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
  }

  @Test
  void aLoopOfMessagesAmongSeveralObjectsIsSlowedAndItsNeighboursAreServed() {
    int[] handled = startALoopOfTwo();

    syncForMillis(2000);
    assertThat(handled[0]).isBetween(10, 150);

    rig.turn("y", y -> y.notes.send("z", "note"));
    syncForMillis(1000);
    Rig.Answer read = rig.a.send(rig.get("z", z -> z.diary().size()));
    syncForMillis(10);
    assertThat(read.body).isEqualTo("1");
  }

  @Test
  void itsBacklogAllButLevelsOff() {
    int[] handled = startALoopOfTwo();

    syncForMillis(60_000);

    assertThat(handled[0] * 49).isLessThan(50 * BACKLOG);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aLoopOfMessagesThatSpreadsToNewObjectsLeavesItsNeighboursAlone() {
    var ping = new Message<>("thing", "ping", String.class);
    var senders = new ArrayList<Sender<String>>();
    int[] made = {0};
    rig.declarations =
        self -> {
          Sender<String> sender = self.sender(ping);
          senders.add(sender);
          self.on(
              ping, _ -> IntStream.range(0, 5).forEach(_ -> sender.send("new" + ++made[0], "")));
        };
    rig.log.syncs = false;
    rig.turn("a", _ -> senders.getFirst().send("b", ""));
    syncForMillis(2000);

    Rig.Answer write = rig.a.send(rig.post("y", y -> y.count.next()));
    syncForMillis(10);

    assertThat(made[0]).as("the known bug is gone").isGreaterThan(10 * BACKLOG);
    assertThat(write.status).as("the known bug is gone").isEqualTo(429);
    Assumptions.abort("known bug: journal/bugs/087-a-loop-of-messages.md");
  }

  @Test
  void aTimerThatFloodsOthersIsSlowed() {
    var things = new ArrayList<Thing>();
    int[] sent = {0};
    rig.onLine =
        name -> {
          IntStream.range(0, 500)
              .forEach(_ -> things.getFirst().notes.send("z", "note" + sent[0]++));
          things.getFirst().timers.set(name, Duration.ofMillis(10));
        };
    rig.engine().messages().hold();
    rig.turn(
        "x",
        x -> {
          things.add(x);
          x.timers.set("flood", Duration.ZERO);
        });

    rig.passMillis(3000);

    assertThat(sent[0]).isBetween(2000, 5000);
  }

  @Test
  void aNewOwnerChargesTheBacklogThatItInheritsToItsSender() {
    rig = new Rig(limits(2 << 20), Rig.SERVICE);
    rig.engine().messages().hold();
    for (int count : List.of(90, 4000)) {
      rig.turn("x", x -> IntStream.range(0, count).forEach(_ -> x.notes.send("z", "note")));
    }
    rig.passMillis(20);
    // The backlog's size is saved at every 4,096th change.
    rig.turn("w", w -> IntStream.range(0, 10).forEach(_ -> w.notes.send("z", "note")));
    rig.onLine = _ -> rig.engine().messages().hold();
    rig.takeOver(rig.b);
    rig.passMillis(500);

    assertThat(rig.turn("y", y -> y.notes.send("w", "note")).status).isEqualTo(200);
    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(429);
  }

  @Test
  void aFullBacklogOfMessagesIsChargedToItsSender() {
    rig.engine().messages().hold();
    for (int i = 0; i < 4; i++) {
      rig.turn("x", x -> IntStream.range(0, BACKLOG / 4).forEach(_ -> x.notes.send("z", "note")));
    }
    rig.passMillis(20);

    assertThat(rig.turn("y", y -> y.notes.send("z", "note")).status).isEqualTo(200);
    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(429);
    assertThat(stopped()).containsExactly("thing/x BACKLOGGED");

    rig.engine().messages().resume();
    rig.passMillis(1000);
    assertThat(stopped()).isEmpty();
    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(200);
  }

  @Test
  void anObjectThatSendsItselfTwoMessagesForEachIsSuspended() {
    var again = new Message<>("thing", "again", String.class);
    var senders = new ArrayList<Sender<String>>();
    int[] handled = {0};
    rig.declarations =
        self -> {
          Sender<String> sender = self.sender(again);
          senders.add(sender);
          self.on(
              again,
              _ -> {
                if (++handled[0] < 10 * BACKLOG) {
                  sender.send("x", "one");
                  sender.send("x", "two");
                  rig.passMillis(10);
                }
              });
        };
    rig.turn("x", _ -> senders.getFirst().send("x", "first"));

    assertThat(stopped()).containsExactly("thing/x SUSPENDED");
    assertThat(handled[0]).isLessThan(BACKLOG);
  }

  @Test
  void anObjectThatIsMerelyBehindWithMessagesToItselfIsNotSuspended() {
    rig.engine().messages().hold();
    for (int i = 0; i < 8; i++) {
      rig.turn("x", x -> IntStream.range(0, BACKLOG / 10).forEach(_ -> x.notes.send("x", "again")));
    }
    rig.passMillis(20);

    assertThat(stopped()).isEmpty();
  }

  /** Returns how many of its messages have been handled, each of which makes 50. */
  private int[] startALoopOfTwo() {
    var ping = new Message<>("thing", "ping", String.class);
    var senders = new ArrayList<Sender<String>>();
    int[] handled = {0};
    rig.declarations =
        self -> {
          Sender<String> sender = self.sender(ping);
          senders.add(sender);
          self.on(
              ping,
              from -> {
                handled[0]++;
                IntStream.range(0, 50).forEach(_ -> sender.send(from, self.id()));
              });
        };
    rig.log.syncs = false;
    rig.turn("a", _ -> senders.getFirst().send("b", "a"));
    return handled;
  }

  private void syncForMillis(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      rig.log.syncThrough(rig.log.length());
      rig.passMillis(10);
    }
  }

  private List<String> stopped() {
    return rig.a.shards.stopped().stream().map(it -> it.object() + " " + it.cause()).toList();
  }

  private static Limits limits(long windowBytes) {
    Limits usual = Rig.TINY_WINDOWS;
    return new Limits(
        usual.deadlineNanos(),
        usual.burstNanos(),
        usual.queueDelayNanos(),
        usual.nodeWaitingBytes(),
        usual.objectCacheBytes(),
        usual.nodeCacheBytes(),
        usual.idleNanos(),
        windowBytes,
        usual.nodeWindowBytes(),
        usual.nodeViewBytes(),
        usual.feedFanOut(),
        BACKLOG,
        usual.keyLifeNanos());
  }
}
