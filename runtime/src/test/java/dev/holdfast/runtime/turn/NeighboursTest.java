package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Message;
import dev.holdfast.api.Sender;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An object that fills a bound which it shares is refused, and its neighbours are not. */
class NeighboursTest {
  private static final int BACKLOG = 320;

  private final Rig rig = new Rig(limits(), Rig.SERVICE);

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
  void aHandlerThatBlocksWithLargeBodiesLeavesRoomForMoreOfThem() {
    var waitingBytes = new ArrayList<Long>();

    blockWithLargeBodies(0, waitingBytes);

    assertThat(waitingBytes).isNotEmpty().allMatch(it -> it < limits().nodeWaitingBytes() * 3 / 8);
  }

  @Test
  void aStuckObjectRefusesTheRequestsThatHaveWaitedBehindIt() {
    long[] waitingBytes = {-1};

    rig.turn(
        "x",
        _ -> {
          var _ = rig.a.submit(large(rig.post("x", _ -> "late")));
          rig.passMillis(11_000);
          waitingBytes[0] = rig.a.shards.stats().waitingBytes();
        });

    assertThat(waitingBytes[0]).isBetween(0L, 10_000L);
  }

  /** Each turn sends the next request, and so has not ended when that one runs. */
  private void blockWithLargeBodies(int object, List<Long> waitingBytes) {
    ObjectRequest request =
        rig.post(
            "blocked" + object,
            _ -> {
              waitingBytes.add(rig.a.shards.stats().waitingBytes());
              rig.passMillis(11_000);
              blockWithLargeBodies(object + 1, waitingBytes);
              return "done";
            });
    var _ = rig.a.send(large(request));
  }

  private static ObjectRequest large(ObjectRequest small) {
    return new ObjectRequest(
        small.object(), "POST", small.target(), new byte[900_000], null, false);
  }

  @Test
  void aFullBacklogOfMessagesIsChargedToItsSender() {
    rig.tenant().messages().hold();
    for (int i = 0; i < 4; i++) {
      rig.turn("x", x -> IntStream.range(0, BACKLOG / 4).forEach(_ -> x.notes.send("z", "note")));
    }
    rig.passMillis(20);

    assertThat(rig.turn("y", y -> y.notes.send("z", "note")).status).isEqualTo(200);
    assertThat(rig.turn("x", x -> x.count.next()).status).isEqualTo(429);
    assertThat(stopped()).containsExactly("thing/x BACKLOGGED");

    rig.tenant().messages().resume();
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
    rig.tenant().messages().hold();
    for (int i = 0; i < 8; i++) {
      rig.turn("x", x -> IntStream.range(0, BACKLOG / 10).forEach(_ -> x.notes.send("x", "again")));
    }
    rig.passMillis(20);

    assertThat(stopped()).isEmpty();
  }

  private List<String> stopped() {
    return rig.a.shards.stopped().stream().map(it -> it.object() + " " + it.cause()).toList();
  }

  private static Limits limits() {
    Limits usual = Rig.TINY_WINDOWS;
    return new Limits(
        usual.deadlineNanos(),
        usual.burstNanos(),
        usual.queueDelayNanos(),
        usual.objectWaitingBytes(),
        usual.nodeWaitingBytes(),
        usual.objectCacheBytes(),
        usual.nodeCacheBytes(),
        usual.idleNanos(),
        usual.windowBytes(),
        usual.nodeWindowBytes(),
        usual.nodeViewBytes(),
        usual.feedFanOut(),
        BACKLOG,
        usual.keyLifeNanos());
  }
}
