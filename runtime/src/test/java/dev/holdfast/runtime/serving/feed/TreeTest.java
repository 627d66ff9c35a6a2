package dev.holdfast.runtime.serving.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.serving.feed.Newsroom.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve relays in three branches, whose heads are the first three. */
class TreeTest {
  private static final int RELAYS = 12;
  private static final NodeId HEAD = relay(0);
  private static final NodeId LEAF = relay(3);

  private record Frame(NodeId from, NodeId to, byte[] bytes) {}

  private final Queue<Frame> frames = new ArrayDeque<>();
  private final Newsroom room = new Newsroom(networkOf(new NodeId("owner")));
  private final Map<NodeId, Feeds> relays = new LinkedHashMap<>();
  private final Map<NodeId, Reader> readers = new LinkedHashMap<>();
  private final Map<NodeId, Integer> framesSent = new HashMap<>();
  private final Set<NodeId> paused = new HashSet<>();
  private final List<Frame> withheld = new ArrayList<>();

  @BeforeEach
  void subscribe() {
    for (int i = 0; i < RELAYS; i++) {
      relays.put(relay(i), room.node(relay(i).name(), networkOf(relay(i))));
      readers.put(relay(i), join(relay(i)));
    }
    stream(100);
    room.probesRun = 0;
    room.viewsSent = 0;
    framesSent.clear();
  }

  @Test
  void aPushReachesEveryRelayAndNobodySendsMoreThanTheFanOut() {
    stream(10);

    assertThat(behind()).isEmpty();
    assertThat(framesSent).hasSize(4);
    assertThat(framesSent.values()).containsOnly(Newsroom.FAN_OUT);
  }

  @Test
  void thoseBelowAPausedRelayAreFedAgainWithinHalfASecond() {
    paused.add(HEAD);
    stream(50);
    assertThat(behind()).hasSize(4);

    stream(450);
    assertThat(behind()).containsExactly(HEAD);

    int probesBefore = room.probesRun;
    stream(300);
    assertThat(behind()).containsExactly(HEAD);
    assertThat(room.probesRun).as("by pushes").isEqualTo(probesBefore);
  }

  @Test
  void aRelayWhoseWatchersHaveLeftStarvesNobodyAndIsThenLeftOut() {
    readers.remove(HEAD).watch.close();

    for (int elapsed = 0; elapsed < 9000; elapsed += 10) {
      stream(10);
      assertThat(behind()).isEmpty();
    }

    framesSent.clear();
    stream(10);
    assertThat(framesSent).doesNotContainKey(HEAD);
  }

  @Test
  void aJoinerWhoseAnswerOvertakesAPushSeesNothingOlderAndAsksForNothing() {
    paused.add(HEAD);
    room.write("!");
    Reader joiner = join(LEAF);
    step();
    step();
    assertThat(joiner.read()).isNull();

    resume();
    step();

    assertThat(joiner.read()).endsWith("!'}");
    assertThat(room.viewsSent).isZero();
  }

  @Test
  void pushesThatChangePlacesAreBothApplied() {
    paused.add(HEAD);
    stream(20);
    withheld.add(withheld.removeFirst());
    relays.get(HEAD).onFrame(withheld.removeFirst().bytes);
    resume();
    deliver();

    assertThat(behind()).isEmpty();
    assertThat(room.probesRun).isZero();
  }

  @Test
  void aQuietFeedCostsEachRelayOneProbeASecondAndOneForTheSilence() {
    for (int elapsed = 0; elapsed < 5000; elapsed += 10) {
      step();
    }

    assertThat(room.probesRun).isBetween(4 * RELAYS, 6 * RELAYS);
    assertThat(room.viewsSent).isZero();
  }

  /** The relays whose readers, having read all they can, lack the last change. */
  private List<NodeId> behind() {
    return readers.keySet().stream()
        .filter(relay -> {
          readers.get(relay).read();
          return readers.get(relay).seen < room.version();
        })
        .toList();
  }

  private Reader join(NodeId relay) {
    Reader reader = room.new Reader();
    relays.get(relay).watch(Newsroom.OBJECT, () -> Newsroom.WORDS, reader);
    return reader;
  }

  /** Lets time pass, with a change in each tick. */
  private void stream(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 10) {
      room.write(".");
      step();
    }
  }

  private void step() {
    room.runProbes();
    room.openGate();
    room.tick();
    deliver();
    relays.forEach((relay, feeds) -> {
      if (!paused.contains(relay)) {
        feeds.tick();
      }
    });
  }

  private void resume() {
    paused.clear();
    frames.addAll(withheld);
    withheld.clear();
  }

  private void deliver() {
    for (Frame frame = frames.poll(); frame != null; frame = frames.poll()) {
      framesSent.merge(frame.from, 1, Integer::sum);
      if (paused.contains(frame.to)) {
        withheld.add(frame);
      } else {
        relays.get(frame.to).onFrame(frame.bytes);
      }
    }
  }

  private Network networkOf(NodeId from) {
    return new Network() {
      @Override
      public void send(NodeId to, Lane lane, byte[] frame) {
        frames.add(new Frame(from, to, frame));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return true;
      }
    };
  }

  private static NodeId relay(int number) {
    return new NodeId("relay" + number);
  }
}
