package dev.holdfast.server.coordinator;

import dev.holdfast.runtime.shard.RestoreRegistry;
import dev.holdfast.runtime.state.Origin;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Keeps each restored shard's origin in a znode. Every owner writes it unless it is there, so an
 * owner that dies too soon, or a coordinator that is rebuilt, leaves no lasting gap.
 *
 * <p>Requests wait for an absent ensemble. They are few, since each follows a takeover, and there
 * is no takeover without the ensemble.
 */
final class RestoredShards implements RestoreRegistry {
  private final Connection connection;
  private final Layout layout;
  private final Executor loop;
  private final BitSet saved = new BitSet();

  RestoredShards(Connection connection, Layout layout, Executor loop) {
    this.connection = connection;
    this.layout = layout;
    this.loop = loop;
  }

  @Override
  public String backup() {
    return layout.settings().backup();
  }

  @Override
  public void save(int shard, Origin origin) {
    if (!saved.get(shard)) {
      saved.set(shard);
      var creation = List.of(Znodes.create(layout.restored(shard), origin::write));
      connection.spawn(() -> connection.retry(znodes -> znodes.commit(creation)));
    }
  }

  @Override
  public void find(int shard, Consumer<Optional<Origin>> done) {
    connection.spawn(() -> {
      Optional<Origin> found =
          connection.retry(znodes -> {
            znodes.barrier(layout);
            return znodes.find(layout.restored(shard), Origin::read);
          });
      loop.execute(() -> done.accept(found));
    });
  }
}
