package dev.holdfast.replication.recovery;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Proof that the coordinator's data has gone back in time (D7). Its records may then name voters
 * that were replaced long ago, so no node may run under it.
 *
 * @param evidence what a node knows that the coordinator has forgotten, in words for an operator
 */
public record Rollback(String evidence) {
  /** Those of a disk's records that this generation's coordinator wrote, and so must still know. */
  public static List<ShardMetadata> writtenIn(
      Generation generation, List<ShardMetadata> remembered) {
    return remembered.stream()
        .filter(record -> Generation.numberOf(record.epoch()) == generation.number())
        .toList();
  }

  /**
   * Compares what a node has seen in this generation with what the coordinator holds.
   *
   * @param fresh each shard's record, read fresh after all of {@code seen} were seen
   */
  public static Optional<Rollback> find(
      NodeId witness, Collection<ShardMetadata> seen, IntFunction<ShardMetadata> fresh) {
    for (ShardMetadata known : seen) {
      ShardMetadata held = fresh.apply(known.shard());
      if (!held.mayFollow(known)) {
        return Optional.of(
            new Rollback(
                "it has shard %d at %s, but node %s has seen %s"
                    .formatted(known.shard(), describe(held), witness, describe(known))));
      }
    }
    return Optional.empty();
  }

  /**
   * Finds a second history that has overtaken what a node has seen, and so passes {@link #find}.
   * Only the node itself adds to the notes of its progress, so others cannot make up for lost ones.
   * If the coordinator still has the very records that the node has seen, lost notes do no harm.
   *
   * @param hasLostNotes the coordinator holds fewer of those notes than it once confirmed
   */
  public static Optional<Rollback> findOvertaken(
      NodeId witness,
      Collection<ShardMetadata> seen,
      IntFunction<ShardMetadata> fresh,
      boolean hasLostNotes) {
    return seen.stream()
        .filter(known -> hasLostNotes && !fresh.apply(known.shard()).equals(known))
        .findFirst()
        .map(known ->
            new Rollback(
                ("it has forgotten what node %s last told it, and has shard %d at %s, where that"
                        + " node has seen %s. These may be two histories, of which a rebuild would"
                        + " keep the coordinator's, so first copy that node's data folder")
                    .formatted(
                        witness,
                        known.shard(),
                        describe(fresh.apply(known.shard())),
                        describe(known))));
  }

  /**
   * Finds what {@link #findOvertaken} cannot, at the start of a node that has saved a second
   * history's record on a peer's word, and so remembers the very one that the coordinator has.
   *
   * @param behind see {@link FoundDisk#shardsBehindTheirRecords}
   */
  public static Optional<Rollback> findOvertakenCopy(
      NodeId witness, Collection<Integer> behind, boolean hasLostNotes) {
    return behind.stream()
        .filter(_ -> hasLostNotes)
        .findFirst()
        .map(shard ->
            new Rollback(
                ("it has forgotten what node %s last told it, and has shard %d at an epoch of which"
                        + " that node's copy holds nothing. These may be two histories, of which a"
                        + " rebuild would keep the coordinator's, so first copy that node's data"
                        + " folder")
                    .formatted(witness, shard)));
  }

  /** Finds a bar or a drain that a coordinator has lost together with some of a node's notes. */
  public static Optional<Rollback> findLostOrder(
      NodeId witness, Collection<Member> seen, Roster fresh) {
    return fresh
        .firstInAnotherState(seen)
        .map(known ->
            new Rollback(
                "it has forgotten what node %s last told it, and that %s was %s"
                    .formatted(
                        witness, known.node(), known.state().name().toLowerCase(Locale.ROOT))));
  }

  /** What happened, and what the operator must do. */
  public String explanation() {
    return "the coordinator's data is out of date: "
        + evidence
        + ". No node will run under it. Keep every node's data folder as it is, start every member"
        + " of the coordinator on an empty folder, and run holdfast rebuild-coordinator (see"
        + " \"Rebuilding the coordinator\" in the runbook)";
  }

  private static String describe(ShardMetadata record) {
    return "epoch %d, version %d, on %s"
        .formatted(record.epoch(), record.version(), record.electors());
  }
}
