package dev.holdfast.runtime.feed;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.feed.Probe.Extra;
import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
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

  /** A probe that is under way, and all who had joined before it began. */
  private record Flight(List<Joiner> joiners, long newestBefore) {}

  private final Mirror mirror;

  /** Pushes from beyond a gap. */
  private final Queue<Push> early = new PriorityQueue<>(Comparator.comparingLong(Push::from));

  private List<Joiner> waiting = new ArrayList<>();
  private @Nullable Flight flight;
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
  private long wantedAtNanos;

  Subscription(Mirror mirror, long nowNanos) {
    this.mirror = mirror;
    probeAtNanos = nowNanos;
    retryAtNanos = nowNanos;
    wantedAtNanos = nowNanos;
    awaitedAtNanos = nowNanos;
    silenceProbedAtNanos = nowNanos - PROBE_NANOS;
  }

  Mirror mirror() {
    return mirror;
  }

  /** G3: a probe that is already under way proves nothing to a joiner, who waits for the next. */
  void join(Joiner joiner) {
    waiting.add(joiner);
  }

  void probeSoon(long nowNanos) {
    probeAtNanos = nowNanos;
  }

  boolean isBehind() {
    return version < newest;
  }

  boolean shouldProbe(long nowNanos) {
    boolean due = isStarved(nowNanos) || hasFallenSilent(nowNanos) || nowNanos - probeAtNanos >= 0;
    return flight == null && (!waiting.isEmpty() || (due && nowNanos - retryAtNanos >= 0));
  }

  Probe beginProbe(NodeId self, long nowNanos) {
    flight = new Flight(waiting, newest);
    waiting = new ArrayList<>();
    probeAtNanos = nowNanos + PROBE_NANOS;
    if (hasFallenSilent(nowNanos)) {
      silenceProbedAtNanos = nowNanos;
    }
    Extra wanted = !isStarved(nowNanos) ? Extra.NOTHING : needsView ? Extra.VIEW : Extra.CHANGES;
    return new Probe(self, wanted, Math.max(version, 0));
  }

  void onAnswer(Response response, long nowNanos) {
    Flight landed = Objects.requireNonNull(flight);
    flight = null;
    if (response.status() != Probe.Answer.STATUS) {
      landed.joiners.forEach(joiner -> joiner.refused(response));
      probeAtNanos = nowNanos;
      retryAtNanos = nowNanos + RETRY_NANOS;
      if (response.status() == ObjectFeed.NOTHING_TO_WATCH.status()) {
        mirror.end();
      }
      return;
    }
    var answer = Probe.Answer.read(response);
    if (answer.version() < landed.newestBefore) {
      // Only an operator who accepts a loss (D4) can cause this. The watchers have seen what is no
      // more, and a connection's versions never go back, so they must connect again.
      mirror.end();
    }
    newest = Math.max(newest, answer.version());
    if (answer.extra() != Extra.NOTHING && answer.version() > version) {
      catchUp(answer, nowNanos);
    }
    awaitNewest(nowNanos);
    // G3: a watch shows nothing older than the answer, so it may wait for a push under way.
    if ((version >= answer.version() || isPatient()) && !mirror.hasEnded()) {
      landed.joiners.forEach(joiner -> joiner.admitted(new Watch(mirror, answer.version())));
    } else {
      waiting.addAll(landed.joiners);
    }
  }

  void onPush(Push push, boolean fromOwner, long nowNanos) {
    direct = fromOwner;
    pushedAtNanos = nowNanos;
    keep(push);
    advance(nowNanos);
    awaitNewest(nowNanos);
  }

  private void catchUp(Probe.Answer answer, long nowNanos) {
    if (answer.extra() == Extra.VIEW) {
      version = answer.version();
      needsView = false;
      mirror.offerView(version, answer.bytes());
    } else {
      keep(Push.read(answer.bytes()));
    }
    advance(nowNanos);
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
    boolean joining = !waiting.isEmpty() || (flight != null && !flight.joiners.isEmpty());
    if (joining || mirror.hasWatchers()) {
      wantedAtNanos = nowNanos;
    }
    return nowNanos - wantedAtNanos > LINGER_NANOS;
  }

  /** Gives up the joiners that no probe has taken along. */
  List<Joiner> takeWaiting() {
    List<Joiner> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }
}
