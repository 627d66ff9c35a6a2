package dev.holdfast.server.http;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.app.Routed;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a stranger who can make the authenticator hang, hoard or overflow from holding up a node's
 * {@link Regulars}. For a minute after such a call, everybody else is asked about from this one
 * thread, for which no HTTP thread waits. It rests after each further one, so that the collector
 * and the next load can serve the regulars.
 *
 * <p>An honest new token and a harmful one look alike until they have run. So those go first whose
 * addresses have sent the fewest harmful ones.
 */
public final class SideDoor {
  private static final long WARY_NANOS = Duration.ofMinutes(1).toNanos();

  /** After this long the application can be reloaded at once. */
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  final Regulars regulars = new Regulars();

  /** It has at most one task waiting. */
  private final Executor thread = Errands.pool("side-door", 1);

  private volatile long heldUpAtNanos = System.nanoTime() - WARY_NANOS;

  private final Suspects suspects = new Suspects();

  /** Bounded by the server's budget, to which every exchange is charged until it is answered. */
  private final SequencedSet<Visitor> waiting = new LinkedHashSet<>();

  private boolean isServing;

  /** A request that waits here. Any thread may call it. */
  interface Visitor {
    Source source();

    /** If it has waited too long or its client has gone, ends it and returns true. */
    boolean leavesIfLate();

    Routed ask();

    /** Takes the verdict at this index. */
    void conclude(Verdicts.Trip trip, int index);
  }

  /** Notes that a call of the authenticator has held up others. */
  synchronized void onHeldUp(Source source) {
    if (!isInUse()) {
      suspects.clear();
    }
    suspects.add(source);
    heldUpAtNanos = System.nanoTime();
  }

  boolean isInUse() {
    return System.nanoTime() - heldUpAtNanos < WARY_NANOS;
  }

  synchronized void addAll(List<? extends Visitor> visitors) {
    waiting.removeIf(Visitor::leavesIfLate);
    waiting.addAll(visitors);
    if (!isServing) {
      serveAnyLater();
    }
  }

  private synchronized void serveAnyLater() {
    isServing = !waiting.isEmpty();
    if (isServing) {
      thread.execute(this::serve);
    }
  }

  private void serve() {
    long restedAtNanos = heldUpAtNanos + REST_NANOS;
    while (restedAtNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(restedAtNanos - System.nanoTime());
    }
    List<Visitor> party = takeLeastSuspect();
    if (!party.isEmpty()) {
      Verdicts.Trip trip = Verdicts.tripFor(party.stream(), Visitor::ask);
      int judged = trip.verdicts().size();
      if (trip.heldUpOthers()) {
        onHeldUp(party.get(judged - 1).source());
      }
      for (int i = 0; i < judged; i++) {
        party.get(i).conclude(trip, i);
      }
      putBack(party.subList(judged, party.size()));
    }
    serveAnyLater();
  }

  private synchronized List<Visitor> takeLeastSuspect() {
    waiting.removeIf(Visitor::leavesIfLate);
    long best = waiting.stream().mapToLong(it -> suspects.rankOf(it.source())).min().orElse(0);
    List<Visitor> party =
        waiting.stream()
            .filter(it -> suspects.rankOf(it.source()) == best)
            .limit(Verdicts.BATCH_MAX)
            .toList();
    party.forEach(waiting::remove);
    return party;
  }

  private synchronized void putBack(List<Visitor> unasked) {
    unasked.reversed().forEach(waiting::addFirst);
  }
}
