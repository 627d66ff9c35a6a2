package dev.holdfast.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What a node serves at {@code /.holdfast/map}. It is a hint: a stale one only costs a hop, since a
 * node of any other {@code cluster} refuses what is sent by it.
 */
record OwnerMap(String cluster, List<String> nodes, int[] owners, Map<String, String> types) {
  static final OwnerMap EMPTY = new OwnerMap("", List.of(), new int[0], Map.of());

  /** Other JSON, such as a proxy's own page, is no map. */
  OwnerMap {
    Objects.requireNonNull(cluster);
    Objects.requireNonNull(owners);
    nodes = List.copyOf(nodes);
    types = Map.copyOf(types);
  }

  /** Returns the host and port of the node that owns the object of a call. */
  Optional<String> ownerOf(Call<?, ?> call) {
    String type = types.get(call.route.shape());
    int node = type == null || call.id == null ? -1 : owners[shardOf(type, call.id, owners.length)];
    return node < 0 ? Optional.empty() : Optional.of(nodes.get(node));
  }

  /** The cluster's own function, which can never change: FNV-1a, stirred, and cut into ranges. */
  static int shardOf(String type, String id, int shards) {
    long hash = 0xcbf29ce484222325L;
    String name = type + "/" + id;
    for (int i = 0; i < name.length(); i++) {
      hash = (hash ^ name.charAt(i)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    // The high half of the product, with the hash taken as unsigned.
    return (int) Math.multiplyHigh(hash, shards) + (hash < 0 ? shards : 0);
  }
}
