package dev.holdfast.coordinator;

import dev.holdfast.coordinator.Bulletin.Listing;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Roster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The newest that has been heard of each node. It is a hint, and any thread may read it. */
public final class NodeDirectory {
  private final ConcurrentNavigableMap<NodeId, Listing> listings = new ConcurrentSkipListMap<>();

  NodeDirectory() {}

  public Optional<Registrant> find(NodeId node) {
    return Optional.ofNullable(listings.get(node)).map(Listing::registrant);
  }

  /** Every node, in order of name. */
  public List<Registrant> all() {
    return listings.values().stream().map(Listing::registrant).toList();
  }

  /** Whether the coordinator hears from the node. A crash takes some seconds to show. */
  public boolean hasSession(NodeId node) {
    Listing listing = listings.get(node);
    return listing != null && listing.hasSession();
  }

  Roster roster() {
    return Roster.of(all().stream().map(Registrant::member).toList())
        .withAbsent(listings.keySet().stream().filter(node -> !hasSession(node)).toList());
  }

  void learn(Listing heard) {
    listings.merge(
        heard.registrant().node(),
        heard,
        (known, _) -> known.registrant().version() > heard.registrant().version() ? known : heard);
  }

  /** Takes a registration that was read directly, and so says nothing of a session. */
  void learn(Registrant registrant) {
    learn(new Listing(registrant, hasSession(registrant.node())));
  }
}
