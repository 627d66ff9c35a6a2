package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.cluster.NodeId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * A moment for which a node means to vouch. It may have been deposed without knowing it, so a
 * majority of each shard must confirm afterwards that it still was the owner. For the loop only.
 */
final class Frontier {
  private final long millis;
  private final long nanos;
  private final Voters voters;
  private final Deque<ShardUpload> unconfirmed;
  private final Deque<Round> rounds = new ArrayDeque<>();
  private final Set<NodeId> agreeing = new HashSet<>();
  private long ownChanges;

  private record Round(ShardUpload of, long number) {
    boolean isOver() {
      return of.isFenced() || of.ownership().confirmedRound() >= number;
    }
  }

  Frontier(long millis, long nanos, Voters voters, Collection<ShardUpload> owned) {
    this.millis = millis;
    this.nanos = nanos;
    this.voters = voters;
    unconfirmed = new ArrayDeque<>(owned);
    ownChanges = voters.ownChanges();
    review();
  }

  long millis() {
    return millis;
  }

  long nanos() {
    return nanos;
  }

  /** Takes the sum that a voter had once it had heard of this moment. */
  void onAnswer(NodeId voter, long sum) {
    if (ownChanges != voters.ownChanges()) {
      ownChanges = voters.ownChanges();
      agreeing.clear();
    }
    if (voters.agreesWith(voter, sum) && agreeing.add(voter)) {
      review();
    }
  }

  /** For the shards whose voters have not answered, or have other records. */
  void askForRounds() {
    while (!unconfirmed.isEmpty()) {
      ShardUpload shard = unconfirmed.remove();
      if (!shard.isFenced()) {
        rounds.add(new Round(shard, shard.ownership().nextRound()));
      }
    }
  }

  boolean isConfirmed() {
    while (!rounds.isEmpty() && rounds.element().isOver()) {
      rounds.remove();
    }
    return unconfirmed.isEmpty() && rounds.isEmpty();
  }

  private void review() {
    unconfirmed.removeIf(
        it -> it.isFenced() || voters.areEnough(agreeing, it.shard(), it.beginning().epoch()));
  }
}
