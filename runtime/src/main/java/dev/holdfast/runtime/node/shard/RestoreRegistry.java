package dev.holdfast.runtime.node.shard;

import dev.holdfast.runtime.state.Origin;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Remembers, outside the shards, which of them have been restored. A shard's own {@link Origin} can
 * go with an accepted loss (D4), and then nothing in the shard tells it from one that still waits
 * for its part of the backup. For the loop only.
 */
public interface RestoreRegistry {
  /** Returns the id of the backup that the cluster was made for. */
  String backup();

  /** Keeps a restored shard's origin, sooner or later. It may be repeated. */
  void save(int shard, Origin origin);

  /** Looks up the origin that was kept for a shard, and answers on the loop. */
  void find(int shard, Consumer<Optional<Origin>> done);
}
