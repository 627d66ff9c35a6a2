package dev.holdfast.replication.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Every node that has ever registered, by name.
 *
 * @param absent those that the coordinator does not hear from: a late and fallible hint
 */
public record Roster(SortedMap<NodeId, Member> members, Set<NodeId> absent) {
  public static Roster of(Collection<Member> members) {
    var byName = new TreeMap<NodeId, Member>();
    members.forEach(member -> byName.put(member.node(), member));
    return new Roster(Collections.unmodifiableSortedMap(byName), Set.of());
  }

  public Roster withAbsent(Collection<NodeId> nodes) {
    return new Roster(members, Set.copyOf(nodes));
  }

  public boolean isBarred(NodeId node) {
    return is(node, Member.State.BARRED);
  }

  public boolean isDraining(NodeId node) {
    return is(node, Member.State.DRAINING);
  }

  /** The nodes that may be given replicas, in order of name. */
  public List<Member> available() {
    return members.values().stream()
        .filter(member -> member.state() == Member.State.ACTIVE && !absent.contains(member.node()))
        .toList();
  }

  /** Returns the first of {@code others} of which an operator wants something else here. */
  public Optional<Member> firstInAnotherState(Collection<Member> others) {
    return others.stream().filter(other -> !is(other.node(), other.state())).findFirst();
  }

  private boolean is(NodeId node, Member.State state) {
    Member member = members.get(node);
    return state == (member == null ? Member.State.ACTIVE : member.state());
  }
}
