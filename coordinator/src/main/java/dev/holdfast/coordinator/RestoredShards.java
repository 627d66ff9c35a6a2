package dev.holdfast.coordinator;

import dev.holdfast.runtime.node.shard.RestoreRegistry;
import dev.holdfast.runtime.state.Origin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/**
 * Keeps each restored shard's origin in a znode. Every owner writes it unless it is there, so an
 * owner that dies too soon, or a coordinator that is rebuilt, leaves no lasting gap.
 *
 * <p>Requests wait for an absent ensemble. They are few, since each follows a takeover, and there
 * is no takeover without the ensemble.
 */
final class RestoredShards implements RestoreRegistry {
  private static final int SHARDS_PER_BATCH = 500;

  private final EnsembleConnection connection;
  private final ZooKeeperLayout layout;
  private final Executor loop;
  private final BitSet saved = new BitSet();

  RestoredShards(EnsembleConnection connection, ZooKeeperLayout layout, Executor loop) {
    this.connection = connection;
    this.layout = layout;
    this.loop = loop;
  }

  /** Waits until every shard has been restored, and returns each one's earlier epochs. */
  static List<Long> awaitAll(EnsembleConnection connection, ZooKeeperLayout layout)
      throws InterruptedException {
    List<String> paths =
        IntStream.range(0, layout.settings().shards()).mapToObj(layout::restored).toList();
    for (String path : paths) {
      connection.await(path);
    }
    return connection.retry(znodes -> znodes.readAll(paths, in -> Origin.read(in).epochs()));
  }

  /** Gives a rebuilt coordinator what {@link #awaitAll} returned. It is safe to repeat. */
  static void carryOver(Znodes znodes, ZooKeeperLayout layout, List<Long> epochs)
      throws KeeperException, InterruptedException {
    ClusterSettings settings = layout.settings();
    var creations = new ArrayList<Op>();
    for (int shard = 0; shard < epochs.size(); shard++) {
      var origin = new Origin(settings.backup(), settings.id(), epochs.get(shard), 0);
      creations.add(Znodes.create(layout.restored(shard), origin::write));
    }
    for (List<Op> batch :
        creations.stream().gather(Gatherers.windowFixed(SHARDS_PER_BATCH)).toList()) {
      znodes.commit(batch);
    }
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
