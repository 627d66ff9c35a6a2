package dev.holdfast.faults.nemesis;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event.Misconduct;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.load.Load;
import dev.holdfast.faults.load.Load.Target;
import dev.holdfast.faults.load.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Plays the operator: restarts what has stopped, and records whether service comes back. */
final class Ward {
  private final Cluster cluster;
  private final Load load;
  private final Recorder recorder;
  private final Set<Member> excused = new HashSet<>();
  private final Set<Member> damaged = new HashSet<>();

  Ward(Cluster cluster, Load load, Recorder recorder) {
    this.cluster = cluster;
    this.load = load;
    this.recorder = recorder;
  }

  /** Allows a process to stop by itself, until the next recovery. */
  void excuse(Member member) {
    excused.add(member);
  }

  /** Allows a process to stop by itself until the result is closed. It then gets a new disk. */
  Wound admitDamaged(Member member) {
    damaged.add(member);
    return () -> damaged.remove(member);
  }

  /** Records it if a process that should be running is not. */
  void examine(Member member) {
    if (!member.isRunning() && !excused.contains(member) && !damaged.contains(member)) {
      accuse(member, "stopped by itself, with " + member.howItExited() + "; see " + member.log());
    }
  }

  void accuse(Member member, String what) {
    recorder.note(new Misconduct(Time.now(), member.name(), what));
  }

  /**
   * Waits, with a fault still in force, until an object takes writes through one of these nodes.
   */
  void awaitService(Target target, List<Node> through) {
    List<String> names = through.stream().map(Node::name).toList();
    await(() ->
        load.isServed(target, names)
            ? Optional.empty()
            : Optional.of(target.name() + " has a sound majority, and is silent through " + names));
  }

  /** Waits until all is as it was before any fault, and returns whether it came to be. */
  boolean awaitRecovery() {
    boolean recovered = await(() -> missingStrength().or(load::missingService));
    excused.clear();
    return recovered;
  }

  private Optional<String> missingStrength() {
    for (Member member : cluster.members()) {
      if (!member.isRunning()) {
        examine(member);
        if (damaged.contains(member)) {
          Folders.empty(member.data());
        }
        member.start();
      }
    }
    for (Node node : cluster.nodes()) {
      if (!node.isReady()) {
        return Optional.of(node + " is not ready");
      }
      if (!node.seesFullStrength()) {
        return Optional.of(node + " reports " + node.askAdmin("/cluster").body());
      }
    }
    return Optional.empty();
  }

  /** Waits until nothing is missing, and returns whether that came to be. */
  boolean await(Supplier<Optional<String>> missing) {
    long start = Time.now();
    boolean whole = Time.await(Workload.RECOVERY_LIMIT, () -> missing.get().isEmpty());
    String what = whole ? "" : missing.get().orElse("it came only after the limit");
    recorder.note(new Recovery(start, Time.now(), what));
    return whole;
  }
}
