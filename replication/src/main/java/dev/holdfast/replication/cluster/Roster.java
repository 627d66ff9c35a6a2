package dev.holdfast.replication.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every node that has ever registered, by name. */
public record Roster(SortedMap<NodeId, Member> members) {
  public static Roster of(Collection<Member> members) {
    var byName = new TreeMap<NodeId, Member>();
    members.forEach(member -> byName.put(member.node(), member));
    return new Roster(Collections.unmodifiableSortedMap(byName));
  }

  public boolean isBarred(NodeId node) {
    Member member = members.get(node);
    return member != null && member.state() == Member.State.BARRED;
  }
}
