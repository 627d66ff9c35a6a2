package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Trust;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rule D11. A process that was resumed from a snapshot trusts a disk that has lost writes. So a
 * voter vouches for its log in a takeover only once its note of progress has been read since the
 * claim. The coordinator's own word of the epoch implies that, and so does a claim that this
 * process has asked for. Failing both, other voters read the note for this one.
 */
final class RewindCheck {
  /** A coordinator that is there has mostly answered by then. */
  private static final long HEAD_START_NANOS = 20_000_000;

  private final Replica replica;
  private final Host host;
  private final Set<NodeId> readingFor = new HashSet<>();

  /** Before the first epoch there is nothing to forget. */
  private long passedEpoch = 1;

  /** The last epoch that this process has asked for in its own name. */
  private long claimedEpoch;

  /** What waits for the check in the replica's present role. */
  private @Nullable Runnable report;

  private long askedAt;
  private long askAgainAt;
  private boolean isOverdue;

  RewindCheck(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
  }

  /** What the replica may say of its disk in this epoch's takeover. */
  Trust trust() {
    Trust trust = replica.copy.trust();
    return trust == Trust.TRUSTED && !hasPassed() ? Trust.UNPROVEN : trust;
  }

  /**
   * Whether to report now. Unless the check has passed, {@code again} runs when it does, and before
   * that when it is overdue: an unproven report is of use if all voters answer, and to an owner.
   */
  boolean mayReport(Runnable again) {
    if (hasPassed()) {
      return true;
    }
    if (report == null) {
      askedAt = host.now();
      askAgainAt = askedAt + HEAD_START_NANOS;
      replica.readRecord();
    }
    report = again;
    return isOverdue;
  }

  boolean isWaiting() {
    return report != null;
  }

  void advance() {
    Runnable waiting = report;
    if (waiting == null) {
      return;
    }
    if (hasPassed()) {
      stop();
      waiting.run();
    } else if (!isOverdue && host.hasPassed(host.settings.heartbeatNanos() / 2, askedAt)) {
      isOverdue = true;
      waiting.run();
    } else if (host.now() >= askAgainAt) {
      askEveryone();
    }
  }

  /** No report is wanted any more. */
  void stop() {
    report = null;
    isOverdue = false;
  }

  void onClaiming(long epoch) {
    claimedEpoch = epoch;
  }

  void onRequest(NodeId voter, Message.ReadNote request) {
    if (readingFor.add(voter)) {
      host.ports
          .coordinator()
          .readNote(
              voter,
              note -> {
                readingFor.remove(voter);
                // The voter may have gone back to an earlier release meanwhile.
                if (host.speaks(voter, Message.ReadNote.LINK_VERSION)) {
                  host.send(
                      voter, new Message.Note(request.shard(), request.epoch(), note.orElse(null)));
                }
              });
    }
  }

  void onNote(Message.Note answer) {
    Progress note = answer.progress();
    if (note == null || !host.ports.coordinator().hasForgotten(note)) {
      passedEpoch = answer.epoch();
      advance();
    }
  }

  private boolean hasPassed() {
    return replica.epoch() <= passedEpoch
        || (replica.epoch() == claimedEpoch && host.self.equals(replica.record().owner()))
        || host.map.isEpochVouchedFor(replica.record());
  }

  private void askEveryone() {
    askAgainAt = host.now() + host.settings.retryNanos();
    replica.readRecord();
    host.sendToOthers(
        replica.record().electors().stream()
            .filter(node -> host.speaks(node, Message.ReadNote.LINK_VERSION))
            .toList(),
        new Message.ReadNote(replica.shard(), replica.epoch()));
  }
}
