package dev.holdfast.runtime.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.feed.Probe.Extra;
import dev.holdfast.runtime.port.Response;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A relay's side of one topic. It keeps a {@link Mirror} supplied with an unbroken run of changes,
 * asks the owner for what is missing when that run breaks, and decides when to probe. It runs on
 * the loop, and so never calls the application.
 *
 * <p>The copy is current only if it has the version and the {@link Stamp} of the owner's last
 * answer. Nobody is admitted to any other copy, and the owner's view replaces it.
 *
 * <p>Pushes that come by way of another relay can be overtaken, by an answer or by a push that took
 * another way. So such a relay is a little patient before it asks for what it lacks, and the owner
 * takes its asking as a sign that the relay above it has failed.
 */
final class Subscription {
  /** How often a relay probes when it has no other reason to. */
  static final long PROBE_NANOS = 1_000_000_000;

  /** How long a subscription outlives its last watcher. */
  private static final long LINGER_NANOS = 2 * PROBE_NANOS;

  /** How late a push may be that comes by way of another relay. */
  private static final long PATIENCE_NANOS = PROBE_NANOS / 10;

  private static final long RETRY_NANOS = PROBE_NANOS / 10;
  private static final int EARLY_BYTES_MAX = 1 << 20;
  private static final long NO_VERSION = -1;

  /**
   * A view that was fetched only to check the copy is not fetched again for this long for each of
   * its bytes, however many join: a second for a megabyte.
   */
  private static final long REFETCH_NANOS_PER_BYTE = 1_000;

  private final Mirror mirror;
  private final long build;
  private final Joiners joiners = new Joiners();

  /** Pushes from beyond a gap. */
  private final Queue<Push> early = new PriorityQueue<>(Comparator.comparingLong(Push::from));

  private @Nullable Probe underWay;
  private @Nullable Lineage lineage; // of the copy, once there is one
  private @Nullable Stamp stamp; // of the copy, unless it is in doubt
  private long fetchedVersion; // of the last view that the owner sent
  private long version = NO_VERSION; // what the mirror has been given
  private long newest; // the highest version known to be saved
  private boolean needsView = true;
  private boolean direct = true; // as the last push came
  private long awaited; // a version that was known to be saved at awaitedAtNanos
  private long awaitedAtNanos;
  private long pushedAtNanos;
  private long silenceProbedAtNanos;
  private int earlyBytes;
  private long probeAtNanos;
  private long retryAtNanos;
  private long refetchAtNanos;
  private long wantedAtNanos;

  /** {@code build} is the fingerprint of this node's code. */
  Subscription(Mirror mirror, long build, long nowNanos) {
    this.mirror = mirror;
    this.build = build;
    refetchAtNanos = nowNanos;
    probeAtNanos = nowNanos;
    retryAtNanos = nowNanos;
    wantedAtNanos = nowNanos;
    awaitedAtNanos = nowNanos;
    silenceProbedAtNanos = nowNanos - PROBE_NANOS;
  }

  Mirror mirror() {
    return mirror;
  }

  /** Returns roughly how much memory it takes, with its mirror. */
  long weightBytes() {
    return mirror.weightBytes() + earlyBytes;
  }

  Joiners joiners() {
    return joiners;
  }

  void probeSoon(long nowNanos) {
    probeAtNanos = nowNanos;
  }

  boolean isBehind() {
    return version < newest;
  }

  boolean shouldProbe(long nowNanos) {
    boolean due = isStarved(nowNanos) || hasFallenSilent(nowNanos) || nowNanos - probeAtNanos >= 0;
    boolean joining = !joiners.isEmpty() && nowNanos - refetchAtNanos >= 0;
    return underWay == null && (joining || (due && nowNanos - retryAtNanos >= 0));
  }

  Probe beginProbe(NodeId self, long nowNanos) {
    joiners.onProbe();
    probeAtNanos = nowNanos + PROBE_NANOS;
    if (hasFallenSilent(nowNanos)) {
      silenceProbedAtNanos = nowNanos;
    }
    Extra wanted = !isStarved(nowNanos) ? Extra.NOTHING : needsView ? Extra.VIEW : Extra.CHANGES;
    underWay = new Probe(self, wanted, Math.max(version, 0), stamp);
    return underWay;
  }

  void onAnswer(Response response, long nowNanos) {
    Probe probe = Objects.requireNonNull(underWay);
    underWay = null;
    if (response.status() != Probe.Answer.STATUS) {
      onRefusal(response, nowNanos);
      return;
    }
    var answer = Probe.Answer.read(response);
    if (answer.view() != null) {
      takeView(answer, answer.view(), nowNanos);
      if (probe.wanted() == Extra.NOTHING) {
        refetchAtNanos =
            nowNanos + Math.min(answer.view().length * REFETCH_NANOS_PER_BYTE, PROBE_NANOS);
      }
    } else if (answer.changes() != null) {
      keep(answer.changes());
    }
    newest = Math.max(newest, answer.version());
    advance(nowNanos);
    awaitNewest(nowNanos);
    if (!isVouchedFor(answer)) {
      stamp = null;
      probeAtNanos = refetchAtNanos;
    }
    // G3: a watch shows nothing older than the answer, so it may wait for a push under way.
    boolean reachesAnswer = version >= answer.version() || isPatient();
    joiners.onAnswer(answer, mirror, stamp != null && reachesAnswer && !mirror.hasEnded());
  }

  /** A push of another lineage is late, or else news of a change that a probe will bring. */
  void onPush(Push push, boolean fromOwner, long nowNanos) {
    if (lineage != null && !lineage.equals(push.lineage())) {
      probeSoon(nowNanos);
      return;
    }
    direct = fromOwner;
    pushedAtNanos = nowNanos;
    keep(push);
    advance(nowNanos);
    awaitNewest(nowNanos);
  }

  /** Watchers sit out an owner that is away or busy, but not one that has no view to give. */
  private void onRefusal(Response response, long nowNanos) {
    joiners.onRefusal(response);
    probeAtNanos = nowNanos;
    retryAtNanos = nowNanos + RETRY_NANOS;
    if (!response.retryable()) {
      mirror.end();
    }
  }

  /** An older view of the copy's own lineage has only been overtaken by pushes, and is no use. */
  private void takeView(Probe.Answer answer, byte[] view, long nowNanos) {
    Lineage answered = answer.stamp().lineage();
    if (answer.version() >= version) {
      if (!answered.equals(lineage)) {
        enter(answered);
      }
      stamp = answer.stamp();
      version = answer.version();
      fetchedVersion = version;
      needsView = false;
      mirror.offerView(version, view, answer.changes(), nowNanos);
    } else if (!answered.equals(lineage)) {
      // The watchers have seen versions that were lost (D4), and a connection's versions never go
      // back, so they must connect again.
      mirror.end();
    }
  }

  /** Forgets all that was known of other lineages. */
  private void enter(Lineage entered) {
    List<Push> kept = early.stream().filter(push -> push.lineage().equals(entered)).toList();
    lineage = entered;
    early.clear();
    earlyBytes = 0;
    newest = 0;
    awaited = 0;
    kept.forEach(this::keep);
  }

  /** If the owner runs other code, this node's may not make the same view of the same changes. */
  private boolean isVouchedFor(Probe.Answer answer) {
    return answer.stamp().equals(stamp)
        && (answer.stamp().lineage().build() == build || fetchedVersion == answer.version());
  }

  private void keep(Push push) {
    newest = Math.max(newest, push.version());
    early.add(push);
    earlyBytes += push.changes().length;
  }

  /** Gives the mirror every push that follows without a gap, and keeps the newest of the rest. */
  private void advance(long nowNanos) {
    while (!early.isEmpty() && early.element().from() <= version) {
      Push push = early.element();
      if (push.version() > version) {
        needsView = !mirror.offerChanges(push, nowNanos);
        if (needsView) {
          break;
        }
        version = push.version();
      }
      earlyBytes -= early.remove().changes().length;
    }
    while (earlyBytes > EARLY_BYTES_MAX) {
      earlyBytes -= early.remove().changes().length;
    }
  }

  /** The clock runs for the oldest thing missed, so a way that is only slow runs it out too. */
  private void awaitNewest(long nowNanos) {
    if (version >= awaited) {
      awaited = newest;
      awaitedAtNanos = nowNanos;
    }
  }

  private boolean isPatient() {
    return !direct && !needsView;
  }

  private boolean isStarved(long nowNanos) {
    return isBehind() && (!isPatient() || nowNanos - awaitedAtNanos >= PATIENCE_NANOS);
  }

  /** The feed may be quiet, or the relay above dead. This at most doubles the probes. */
  private boolean hasFallenSilent(long nowNanos) {
    return !direct
        && nowNanos - pushedAtNanos >= PATIENCE_NANOS
        && pushedAtNanos - silenceProbedAtNanos >= 0
        && nowNanos - silenceProbedAtNanos >= PROBE_NANOS;
  }

  /** Returns whether nobody has wanted this topic for a while. */
  boolean isAbandoned(long nowNanos) {
    if (!joiners.isEmpty() || mirror.hasWatchers()) {
      wantedAtNanos = nowNanos;
    }
    return nowNanos - wantedAtNanos > LINGER_NANOS;
  }
}
