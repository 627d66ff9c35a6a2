package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Logs the batches of one shard's objects, and opens their output gates (G1 to G3). The batches
 * that reach the loop in one burst share an entry and a round. For the loop only.
 *
 * <p>Each batch is queued by the position or the round that it has just been given. Those only
 * rise, so an acknowledgment costs what it releases, however many objects wait.
 */
final class OutputGates {
  private final Ownership ownership;
  private final OwnerConfirmation ownerConfirmation;
  private final Withdrawals withdrawals;
  private final AtomicReference<byte @Nullable []> preface = new AtomicReference<>();

  // The next entry and round, and the batches that will share them.
  private final List<Staged> staged = new ArrayList<>();
  private final List<byte[]> sections = new ArrayList<>();
  private int entryBytes;
  private boolean entryAwaited;
  private boolean needsRound;

  private final ArrayDeque<Waiter> awaitingCommitted = new ArrayDeque<>();
  private final ArrayDeque<Waiter> awaitingRound = new ArrayDeque<>();
  private final ArrayDeque<Waiter> awaitingStore = new ArrayDeque<>();
  private final ArrayDeque<Activation> awaitingFormerOwners = new ArrayDeque<>(0);

  private record Staged(Activation activation, Batch batch) {}

  /** An activation that waits for a position or a round. */
  private record Waiter(Activation activation, long until) {}

  OutputGates(Ownership ownership, OwnerConfirmation ownerConfirmation, Withdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.ownerConfirmation = ownerConfirmation;
    this.ownership = ownership;
  }

  /** From any thread: sets the entry that goes before the next one of batches. */
  void setPreface(byte[] entry) {
    preface.set(entry);
  }

  /** Takes an activation's next batch. Call {@link #flush} after the last of a burst. */
  void add(Activation activation, Batch batch, long nowNanos) {
    byte[] section = batch.section;
    batch.awaited = batch.needsRound || batch.outputs.isAwaited();
    if (!ownerConfirmation.isAlone() && batch.outputs.awaitsFormerOwners()) {
      withdrawals.add(activation.address());
    }
    if (section != null) {
      // A small write should not wait for a large one to be sent and synced.
      if (entryBytes + section.length > Batcher.BYTES_MAX) {
        flush(nowNanos);
      }
      sections.add(section);
      entryBytes += section.length;
      entryAwaited |= batch.awaited;
    }
    needsRound |= batch.needsRound;
    // A6: stored items pass the gate without this round, and then wait for it to leave.
    needsRound |=
        section == null && batch.outputs.hasStoredItems() && !ownerConfirmation.isConfirmed();
    staged.add(new Staged(activation, batch));
  }

  /** Appends the entry, and tells each batch what it must wait for. */
  void flush(long nowNanos) {
    long position = sections.isEmpty() ? 0 : append();
    // G3: with no write of its own to be accepted, only a new round can show that no other owner
    // had taken over, and answered for newer writes, before a turn's event arrived.
    long round = needsRound ? ownership.nextRound() : 0;
    needsRound = false;
    ownerConfirmation.onAsked(position, round);
    for (Staged each : staged) {
      hold(each.activation, each.batch, position, round);
      each.activation.onLogged(nowNanos);
    }
    staged.clear();
  }

  /** Releases what the ownership now allows. */
  void advanced(long nowNanos) {
    ownerConfirmation.advanced();
    while (isDue(awaitingCommitted, ownership.committed())) {
      Waiter waiter = awaitingCommitted.remove();
      awaitingStore.add(waiter);
      waiter.activation.release(nowNanos);
    }
    while (isDue(awaitingRound, ownership.confirmedRound())) {
      awaitingRound.remove().activation.release(nowNanos);
    }
    while (ownerConfirmation.isAlone() && !awaitingFormerOwners.isEmpty()) {
      awaitingFormerOwners.remove().release(nowNanos);
    }
    while (isDue(awaitingStore, ownership.applied())) {
      awaitingStore.remove().activation.onApplied();
    }
  }

  /**
   * Returns whether a batch may be released, once all that its object sealed earlier have been.
   * That order gives G2 for turns that wrote nothing, and yet may reveal the writes before them.
   */
  boolean isOpenFor(Batch batch) {
    return batch.position <= ownership.committed()
        && batch.round <= ownership.confirmedRound()
        && (!batch.awaitsFormerOwners || ownerConfirmation.isAlone());
  }

  /** G4: forgets all that waits. */
  void fence() {
    awaitingCommitted.clear();
    awaitingRound.clear();
    awaitingStore.clear();
    awaitingFormerOwners.clear();
  }

  private long append() {
    byte[] first = preface.getAndSet(null);
    if (first != null) {
      ownership.appendLingering(first);
    }
    byte[] entry = Changes.join(sections);
    long position = entryAwaited ? ownership.append(entry) : ownership.appendLingering(entry);
    sections.clear();
    entryBytes = 0;
    entryAwaited = false;
    return position;
  }

  private void hold(Activation activation, Batch batch, long position, long round) {
    batch.position = batch.section == null ? 0 : position;
    if (batch.section != null) {
      batch.section = null;
      awaitingCommitted.add(new Waiter(activation, position));
    }
    if (!ownerConfirmation.isAlone() && withdrawals.contain(activation.address())) {
      batch.awaitsFormerOwners = true;
      awaitingFormerOwners.add(activation);
    }
    if (batch.needsRound) {
      batch.round = round;
      awaitingRound.add(new Waiter(activation, round));
    }
  }

  private static boolean isDue(ArrayDeque<Waiter> waiters, long reached) {
    return !waiters.isEmpty() && waiters.element().until <= reached;
  }
}
