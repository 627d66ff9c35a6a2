package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rule T3: when do the voters' reports prove that a log holds every committed entry? */
final class Takeover {
  private Takeover() {}

  /**
   * Whether a log that ends at {@code end} may be taken. Voters with a better log are left out as
   * if they had not answered yet, so it is the best among those that count.
   */
  static boolean allows(
      LogPoint end, ShardMetadata record, Collection<Report> reports, Roster roster) {
    for (List<ReplicaId> voters : record.electorates()) {
      int trusted = 0;
      int unproven = 0;
      int lost = 0;
      for (ReplicaId voter : voters) {
        switch (wordOf(voter, end, reports, roster)) {
          case TRUSTED -> trusted++;
          case UNPROVEN -> unproven++;
          case LOST -> lost++;
          case null -> {}
        }
      }
      int majority = voters.size() / 2 + 1;
      boolean allAnswered = trusted + unproven + lost == voters.size();
      // The operator has accepted the loss of what is gone, not of what a slow voter still has.
      boolean trustedMajority = trusted >= majority && !record.lossAccepted();
      if (!trustedMajority && !(allAnswered && isEnoughLeft(end, record, lost, majority))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a trusted majority shows that nothing after {@code end} was ever committed. Unproven
   * disks do not: they may all have gone back in time, and the newer ones may yet be put back.
   */
  static boolean proves(
      LogPoint end, ShardMetadata record, Collection<Report> reports, Roster roster) {
    return !record.isRecovering()
        && record.electorates().stream()
            .allMatch(voters ->
                voters.stream()
                        .filter(it -> wordOf(it, end, reports, roster) == Trust.TRUSTED)
                        .count()
                    > voters.size() / 2);
  }

  /** The voter with the best log; of equals, the first in the record. */
  static Report best(ShardMetadata record, Collection<Report> reports) {
    List<NodeId> electors = record.electors();
    return Collections.max(
        reports,
        Comparator.comparing(Report::end)
            .thenComparingInt(r -> -electors.indexOf(r.from().node())));
  }

  private static boolean isEnoughLeft(LogPoint end, ShardMetadata record, int lost, int majority) {
    LogPoint waiver = record.waiver();
    if (waiver != null) {
      return end.compareTo(waiver) >= 0;
    }
    // R7: one lost disk may be all that knew that the others had been replaced.
    return record.provisional() ? lost == 0 : lost < majority;
  }

  private static @Nullable Trust wordOf(
      ReplicaId voter, LogPoint end, Collection<Report> reports, Roster roster) {
    for (Report report : reports) {
      if (report.from().node().equals(voter.node())) {
        if (report.end().compareTo(end) > 0) {
          return null;
        }
        // A new disk answers for its predecessor, whatever it has learned since (D3).
        return report.from().equals(voter) ? report.trust() : Trust.LOST;
      }
    }
    return roster.isBarred(voter.node()) ? Trust.LOST : null;
  }
}
