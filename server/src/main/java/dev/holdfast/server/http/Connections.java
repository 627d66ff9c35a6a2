package dev.holdfast.server.http;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * One thread's connections, and the choice of which to close when sockets or memory run out. Those
 * that keep the server waiting go first, so that a crowd of them cannot shut out other clients.
 */
final class Connections {
  /** Bounds the work for one newcomer when every connection is busy. */
  private static final int VISITS_MAX = 64;

  /** The sort is stable, so the stalled stay in the order of their last answers. */
  private static final Comparator<HttpConnection> STALLED_THEN_LARGEST =
      Comparator.comparingLong(it -> it.isStalled() ? Long.MIN_VALUE : -it.chargedBytes());

  private final SequencedSet<HttpConnection> idlestFirst = new LinkedHashSet<>();

  /** Beyond that, so that idle connections are found behind a crowd of waiting ones. */
  private int spareVisits;

  /** Allows for one more search through all the connections. */
  void tick() {
    spareVisits = idlestFirst.size();
  }

  /** Notes a connection that is new to this thread, or has just been sent an answer. */
  void touch(HttpConnection connection) {
    idlestFirst.addLast(connection);
  }

  void remove(HttpConnection connection) {
    idlestFirst.remove(connection);
  }

  boolean contains(HttpConnection connection) {
    return idlestFirst.contains(connection);
  }

  /** Returns a copy, since a connection may leave while the caller goes through them. */
  List<HttpConnection> all() {
    return List.copyOf(idlestFirst);
  }

  /** Closes the connection that has been idle longest, and returns false if none is idle. */
  boolean evictIdlest() {
    for (int visits = 0; visits < idlestFirst.size(); visits++) {
      if (visits >= VISITS_MAX && --spareVisits < 0) {
        break;
      }
      HttpConnection idlest = idlestFirst.getFirst();
      if (idlest.isIdle()) {
        idlest.evict();
        return true;
      }
      touch(idlest);
    }
    return false;
  }

  /**
   * Frees memory. A client that keeps nobody waiting loses only the rest of its pipeline, and is
   * closed unanswered only if all of that has not been enough.
   */
  void evictHolders(MemoryBudget budget) {
    List<HttpConnection> holders =
        idlestFirst.stream()
            .filter(it -> it.chargedBytes() > 0)
            .sorted(STALLED_THEN_LARGEST)
            .toList();
    for (int i = 0; i < holders.size() && budget.isSpent(); i++) {
      HttpConnection holder = holders.get(i);
      if (holder.isStalled()) {
        holder.evict();
      } else {
        holder.shorten();
      }
    }
    if (budget.isHalfOfReserveGone()) {
      holders.stream()
          .sorted(STALLED_THEN_LARGEST)
          .takeWhile(_ -> budget.isHalfOfReserveGone())
          .filter(this::contains)
          .forEachOrdered(HttpConnection::evict);
    }
  }
}
