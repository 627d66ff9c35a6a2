package dev.holdfast.replication.placement;

import dev.holdfast.replication.cluster.Member;
import java.util.List;

/**
 * How many of a shard's other copies would fail together with one more. Less is better, and a zone
 * counts before a machine.
 */
public record Crowding(int inZone, int onMachine) implements Comparable<Crowding> {
  /** Of a copy on {@code member}, beside copies on {@code others}. */
  public static Crowding of(Member member, List<Member> others) {
    int inZone = 0;
    int onMachine = 0;
    for (Member other : others) {
      inZone += other.zone().equals(member.zone()) ? 1 : 0;
      onMachine += other.machine().equals(member.machine()) ? 1 : 0;
    }
    return new Crowding(inZone, onMachine);
  }

  public boolean isLessThan(Crowding other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Crowding other) {
    return inZone != other.inZone
        ? Integer.compare(inZone, other.inZone)
        : Integer.compare(onMachine, other.onMachine);
  }
}
