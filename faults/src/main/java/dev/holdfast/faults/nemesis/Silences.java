package dev.holdfast.faults.nemesis;

import static java.util.stream.Collectors.joining;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.history.Recorder;
import java.util.List;

/**
 * Records which nodes could not hear which others, so that the check knows when a node had reason
 * to count itself cut off. Each method takes a fault that has just been inflicted.
 */
final class Silences {
  private final Cluster cluster;
  private final Recorder recorder;

  Silences(Cluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  /** The victim and the strangers do not hear each other until the wound is closed. */
  Wound between(Member victim, List<? extends Member> strangers, Wound wound) {
    long start = Time.now();
    return () -> {
      wound.close();
      note(start, victim, strangers);
      strangers.forEach(stranger -> note(start, stranger, List.of(victim)));
    };
  }

  /** Nobody hears the victim until the wound is closed. */
  Wound untilHealed(long start, Member victim, Wound wound) {
    return () -> {
      wound.close();
      note(start, victim, cluster.nodes());
    };
  }

  /** Nobody hears the victim until it has started again, for which the next fault does not wait. */
  Wound untilBack(Member victim, Wound wound) {
    long start = victim.silencedAt();
    return () -> {
      wound.close();
      noteOnceBack(start, victim);
    };
  }

  /** As {@link #untilBack}, for a fault that silences its victim only if that stops by itself. */
  Wound ifStopped(Member victim, Wound wound) {
    long start = Time.now();
    return () -> {
      wound.close();
      if (!victim.isRunning()) {
        noteOnceBack(start, victim);
      }
    };
  }

  private void noteOnceBack(long start, Member victim) {
    if (victim instanceof Node node) {
      Thread.startVirtualThread(() -> {
        Time.await(Cluster.START_LIMIT, () -> node.askAdmin("/cluster").status() == 200);
        note(start, node, cluster.nodes());
      });
    }
  }

  private void note(long start, Member silent, List<? extends Member> listeners) {
    String towards =
        listeners.stream()
            .filter(listener -> listener instanceof Node && !listener.equals(silent))
            .map(Member::name)
            .collect(joining(","));
    if (silent instanceof Node && !towards.isEmpty()) {
      recorder.note(new Silence(start, Time.now(), silent.name(), towards, cluster.nodes().size()));
    }
  }
}
