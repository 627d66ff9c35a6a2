package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.OwnershipListener;
import dev.holdfast.runtime.legacy.Converter;
import dev.holdfast.runtime.legacy.FormerObjects;
import dev.holdfast.runtime.legacy.FormerRequestKeys;
import dev.holdfast.runtime.legacy.FormerRestrictions;
import dev.holdfast.runtime.legacy.FormerWork;
import dev.holdfast.runtime.legacy.Migration;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The runtime's side of one ownership, from its start to its fence. It reads the shard's head, and
 * then opens a {@link ShardEngine}; or first a {@link SealedShard}, if a backup's data is still to
 * come, and a {@link Migration}, if it has rows of an earlier format.
 */
final class ShardLifecycle implements OwnershipListener {
  private final Ownership ownership;
  private final ShardStore store;
  private final Shards node;
  private @Nullable ShardEngine engine;
  private @Nullable SealedShard seal;
  private boolean isConverted;
  private boolean fenced;

  ShardLifecycle(Ownership ownership, ShardStore store, Shards node) {
    this.ownership = ownership;
    this.store = store;
    this.node = node;
  }

  /** Looks at what the store has. It must have the whole log. */
  void start() {
    RuntimePorts ports = node.ports();
    ports
        .workers()
        .execute(() -> {
          Head head = Head.read(store);
          boolean hasFormerRows = !isConverted && Migration.isNeeded(store, converters());
          ports.loop().execute(() -> open(head, hasFormerRows));
        });
  }

  /** They run in this order. */
  private static List<Converter> converters() {
    var all =
        new ArrayList<Converter>(
            List.of(new FormerRestrictions(), new FormerRequestKeys(), new FormerObjects()));
    all.addAll(FormerWork.converters());
    return all;
  }

  private void onConverted() {
    isConverted = true;
    node.migrations().remove(store.shard());
    node.migrations().advance();
    start();
  }

  private void onRestored() {
    seal = null;
    node.onUnsealed(store.shard());
    start();
  }

  @Override
  public void advanced() {
    if (engine != null) {
      engine.advanced();
    } else if (seal != null) {
      seal.advanced();
    } else {
      node.migrations().advance();
    }
  }

  @Override
  public int requestsInHand() {
    return engine == null ? 0 : engine.invocations();
  }

  @Override
  public long requestsTaken() {
    return engine == null ? 0 : engine.invocationsTaken();
  }

  @Override
  public boolean isLoading() {
    return seal != null && seal.isLoading() && seal.chunksLogged() > 0;
  }

  @Override
  public void resumed() {
    node.forwarder().onServing(store.shard());
  }

  @Override
  public void fenced() {
    fenced = true;
    node.onFenced(store.shard());
    if (seal != null) {
      seal.fence();
    }
    if (engine != null) {
      engine.fence();
    }
  }

  private void open(Head head, boolean hasFormerRows) {
    if (fenced) {
      return;
    }
    RestoreRegistry restores = node.restores();
    if (restores != null) {
      Origin origin = Origin.of(head);
      if (!origin.backup().equals(restores.backup())) {
        restores.find(store.shard(), this::seal);
        return;
      }
      restores.save(store.shard(), origin);
    }
    // Only a whole shard is converted: the rest of a backup would come with the same rows again.
    if (hasFormerRows) {
      var migration =
          new Migration(ownership, store, node.ports(), converters(), this::onConverted);
      node.migrations().add(store.shard(), migration);
      return;
    }
    engine = new ShardEngine(ownership, store, head, node);
    node.onServing(store.shard(), engine);
  }

  /** A shard that was restored once, and has no origin now, has lost it to an accepted loss. */
  private void seal(Optional<Origin> restoredBefore) {
    if (fenced) {
      return;
    }
    var sealed = new SealedShard(ownership, this::onRestored);
    seal = sealed;
    restoredBefore.ifPresentOrElse(sealed::finishEmpty, () -> node.onSealed(store.shard(), sealed));
  }
}
