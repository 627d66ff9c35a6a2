package dev.holdfast.runtime.object.containment;

import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.Refusal;
import org.jspecify.annotations.Nullable;

/** An activation, as its {@link Supervisor} sees it. For the loop only. */
public interface Supervised {
  /** One event's turn. Two are the same turn only if they are the same object. */
  interface Work {
    /** Identifies the event. Making it may read all of a request. */
    Label label();

    /** Returns roughly how much memory the event keeps alive, if it is one that can be refused. */
    int weightBytes();

    /** Returns whether the turn has been committed or refused. */
    boolean hasEnded();
  }

  /** Returns whose activation it is. */
  ObjectAddress address();

  /** Returns whether it has been evicted, given up or fenced. */
  boolean isOver();

  /** Returns whether a worker is running it or has been sent for, or arrivals wait for one. */
  boolean hasWork();

  /** Returns the turn that is running, or is about to. */
  @Nullable Work currentWork();

  /** Returns whether the {@link Bulkhead} has only lent that turn its place. */
  boolean hasLentPlace();

  /** Returns whether that turn's jar has been replaced, so that the turn would be undone anyway. */
  boolean runsReplacedBuild();

  /** Called at each tick while it has work. */
  void tick(long nowNanos);

  /** Sends a worker back to a turn that has waited for its accusation to be committed. */
  void resume();

  /** Refuses the arrivals that have waited in its mailbox since before then. */
  void refuseOlderThan(long thenNanos, Refusal reason);

  /** Leaves the present turn to its thread, unless an earlier turn has yet to reach the store. */
  void giveUpTurn();
}
