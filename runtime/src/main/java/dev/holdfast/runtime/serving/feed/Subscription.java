package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Probe.Extra;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A relay's side of one topic. It keeps a {@link Mirror} supplied with an unbroken run of changes,
 * asks the owner for what is missing when that run breaks, and decides when to probe. It runs on
 * the loop, and so never calls the application.
 *
 * <p>A change is folded only onto the view that it was made from: the push must have the copy's
 * {@link Stamp}, and this node the owner's code. Any other push says only that the copy is
 * outdated. Watchers then stay where they are, and nobody is admitted, until the owner's view has
 * replaced it.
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
  private static final long TIMEOUT_NANOS = PROBE_NANOS / 10;

  /** Long enough for a takeover, or for two replicas that died together to be started again. */
  private static final long UNHEARD_NANOS_MAX = 20 * PROBE_NANOS;

  private static final long RETRY_NANOS = PROBE_NANOS / 10;
  private static final int EARLY_BYTES_MAX = 1 << 20;
  private static final long NO_VERSION = -1;

  private final Mirror mirror;
  private final LongSupplier build;
  private final Joiners joiners = new Joiners();

  /** Pushes from beyond a gap, or that do not fit the copy. */
  private final Queue<Push> early = new PriorityQueue<>(Comparator.comparingLong(Push::from));

  private @Nullable Probe underWay;
  private @Nullable Stamp stamp; // of the copy, once there is one
  private Encoding encoding; // the newest when the mirror was last given a view
  private boolean outdated; // whether only the owner's view can bring the copy further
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
  private long heardAtNanos; // from an owner, by an answer or a push

  /** {@code build} is the fingerprint of this node's code. */
  Subscription(Mirror mirror, LongSupplier build, long nowNanos) {
    this.mirror = mirror;
    this.build = build;
    encoding = mirror.encoding();
    refetchAtNanos = nowNanos;
    probeAtNanos = nowNanos;
    retryAtNanos = nowNanos;
    wantedAtNanos = nowNanos;
    heardAtNanos = nowNanos;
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

  /** Replaced classes have made it, or it cannot keep up with its changes. Watchers may stay. */
  void noticeUselessCopy() {
    outdated |= encoding.isReplaced() || mirror.isOutrun();
  }

  boolean isBehind() {
    return version < newest;
  }

  boolean shouldProbe(long nowNanos) {
    boolean mayFetch = nowNanos - refetchAtNanos >= 0; // Any probe may be answered with the view.
    boolean routine = outdated || hasFallenSilent(nowNanos) || nowNanos - probeAtNanos >= 0;
    boolean due = isStarved(nowNanos) || (routine && mayFetch);
    boolean joining = !joiners.isEmpty() && mayFetch;
    return underWay == null && (joining || (due && nowNanos - retryAtNanos >= 0));
  }

  Probe beginProbe(NodeId self, long nowNanos) {
    joiners.onProbe(nowNanos);
    probeAtNanos = nowNanos + PROBE_NANOS;
    if (hasFallenSilent(nowNanos)) {
      silenceProbedAtNanos = nowNanos;
    }
    Extra wanted = !isStarved(nowNanos) ? Extra.NOTHING : needsView ? Extra.VIEW : Extra.CHANGES;
    underWay = new Probe(self, wanted, Math.max(version, 0), outdated ? null : stamp);
    return underWay;
  }

  void onAnswer(Response response, long nowNanos) {
    underWay = null;
    if (response.status() != Probe.Answer.STATUS) {
      onRefusal(response, nowNanos);
      return;
    }
    var answer = Probe.Answer.read(response);
    heardAtNanos = nowNanos;
    if (answer.view() != null && !mirror.encoding().canShow(answer.view())) {
      joiners.onRefusal(Problems.UNAVAILABLE);
      mirror.end();
      return;
    }
    if (answer.view() != null) {
      takeView(answer, answer.view(), nowNanos);
      refetchAtNanos = nowNanos + answer.pauseNanos();
    } else if (answer.changes() != null) {
      keep(answer.changes());
    }
    if (answer.behindNanos() > 0 && refetchAtNanos - nowNanos < RETRY_NANOS) {
      refetchAtNanos = nowNanos + RETRY_NANOS; // Joiners who must wait would probe at each tick.
    }
    newest = Math.max(newest, answer.version());
    advance(nowNanos);
    awaitNewest(nowNanos);
    outdated |= isBehind() && !fits(answer.stamp());
    // G3: a watch shows nothing older than the answer, so it may wait for a push under way.
    boolean reachesAnswer = version >= answer.version() || isPatient();
    joiners.onAnswer(
        answer, mirror, answer.stamp().equals(stamp) && reachesAnswer && !mirror.hasEnded());
  }

  /**
   * A push of another lineage is late, or else news of a change that a probe will bring. If only
   * the build has changed it is kept, since it may spare the watchers a whole view.
   */
  void onPush(Push push, boolean fromOwner, long nowNanos) {
    if (stamp != null && !stamp.lineage().equals(push.stamp().lineage())) {
      probeSoon(nowNanos);
      if (!stamp.lineage().isKinOf(push.stamp().lineage())) {
        return;
      }
    }
    direct = fromOwner;
    pushedAtNanos = nowNanos;
    heardAtNanos = nowNanos;
    keep(push);
    advance(nowNanos);
    awaitNewest(nowNanos);
  }

  /**
   * Watchers sit out an owner that is away or busy, but not one that has no view to give. That
   * includes one whose jar cannot read what the view is made of, which may go on taking writes.
   */
  private void onRefusal(Response response, long nowNanos) {
    joiners.onRefusal(response);
    probeAtNanos = nowNanos;
    retryAtNanos = nowNanos + RETRY_NANOS;
    if (!response.retryable()
        || Arrays.equals(response.body(), Problems.NEEDS_ANOTHER_JAR.body())) {
      mirror.end();
    }
  }

  /** An older view of the copy's own lineage has only been overtaken by pushes, and is no use. */
  private void takeView(Probe.Answer answer, byte[] view, long nowNanos) {
    Lineage answered = answer.stamp().lineage();
    boolean sameLineage = stamp != null && stamp.lineage().equals(answered);
    if (answer.version() >= version) {
      if (!sameLineage) {
        enter(answered);
      }
      stamp = answer.stamp();
      version = answer.version();
      needsView = false;
      outdated = false;
      encoding = encoding.inNewestLoad();
      mirror.offerView(
          stamp,
          build.getAsLong(),
          version,
          view,
          answer.decodedBytes(),
          changesLeadingTo(answer),
          nowNanos);
    } else if (!sameLineage) {
      // The watchers have seen versions that were lost (D4), and a connection's versions never go
      // back, so they must connect again.
      mirror.end();
    }
  }

  /** Forgets all that was known of lineages that count other versions. */
  private void enter(Lineage entered) {
    List<Push> kept =
        early.stream().filter(push -> push.stamp().lineage().isKinOf(entered)).toList();
    early.clear();
    earlyBytes = 0;
    newest = 0;
    awaited = 0;
    kept.forEach(this::keep);
  }

  /** The mirror tries those that fit its copy. */
  private List<Push> changesLeadingTo(Probe.Answer answer) {
    var changes = new ArrayList<>(early);
    if (answer.changes() != null) {
      changes.add(answer.changes());
    }
    changes.removeIf(push -> push.from() >= answer.version() || !mayShow(push, answer.version()));
    changes.sort(Comparator.comparingLong(Push::from));
    return changes;
  }

  /**
   * Of another build's changes, the mirror can check only where they end. That will do for a binary
   * message, which leads straight there, but a JSON feed's listener stops at every step.
   */
  private boolean mayShow(Push push, long through) {
    boolean isOneStep = !mirror.encoding().isText() || push.from() + 1 == through;
    return push.stamp().lineage().build() == build.getAsLong()
        || (isOneStep && mirror.encoding().canShow(push));
  }

  /** If the owner runs other code, this node's may not make the same view of the same changes. */
  private boolean fits(Stamp madeFrom) {
    return madeFrom.equals(stamp)
        && madeFrom.lineage().build() == build.getAsLong()
        && !encoding.isReplaced();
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
        if (!fits(push.stamp())) {
          outdated = true;
          break;
        }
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
    return !direct && !needsView && !outdated;
  }

  private boolean isStarved(long nowNanos) {
    return !outdated && isBehind() && (!isPatient() || nowNanos - awaitedAtNanos >= TIMEOUT_NANOS);
  }

  /** The feed may be quiet, or the relay above dead. This at most doubles the probes. */
  private boolean hasFallenSilent(long nowNanos) {
    return !direct
        && nowNanos - pushedAtNanos >= TIMEOUT_NANOS
        && pushedAtNanos - silenceProbedAtNanos >= 0
        && nowNanos - silenceProbedAtNanos >= PROBE_NANOS;
  }

  /** Returns whether nothing has come from any owner for a long time. */
  boolean hasLostOwner(long nowNanos) {
    return nowNanos - heardAtNanos > UNHEARD_NANOS_MAX;
  }

  /** Sends its watchers and joiners away, to look for a node that can keep them up to date. */
  void dismiss() {
    mirror.end();
    joiners.takeAll().forEach(joiner -> joiner.refused(Problems.UNAVAILABLE));
  }

  /** Returns whether nobody has wanted this topic for a while. */
  boolean isAbandoned(long nowNanos) {
    if (!joiners.isEmpty() || mirror.watchers() > 0) {
      wantedAtNanos = nowNanos;
    }
    return nowNanos - wantedAtNanos > LINGER_NANOS;
  }
}
