package dev.holdfast.runtime.shard;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.OwnershipListener;
import dev.holdfast.runtime.migration.Converter;
import dev.holdfast.runtime.migration.FormerObjects;
import dev.holdfast.runtime.migration.FormerRequestKeys;
import dev.holdfast.runtime.migration.FormerRestrictions;
import dev.holdfast.runtime.migration.Migration;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The runtime's side of one tenure, from its start to its fence. It reads the shard's head, and
 * then opens a {@link ShardEngine}; or first a {@link SealedShard}, if a backup's data is still to
 * come.
 */
final class ShardLifecycle implements OwnershipListener {
  private final Ownership tenure;
  private final ShardStore store;
  private final Shards node;
  private @Nullable ShardEngine tenant;
  private @Nullable SealedShard seal;
  private @Nullable Migration migration;
  private boolean fenced;

  ShardLifecycle(Ownership tenure, ShardStore store, Shards node) {
    this.tenure = tenure;
    this.store = store;
    this.node = node;
  }

  /** Opens the shard, once any rows of the former layout have been converted. */
  void start() {
    migration =
        new Migration(
            tenure,
            store,
            node.ports(),
            converters(),
            () -> node.isShortOfDisk(store.shard()),
            this::readHead);
    node.onConverting(store.shard(), migration);
    migration.start();
  }

  /** They run in this order. */
  private List<Converter> converters() {
    var all =
        new ArrayList<Converter>(
            List.of(new FormerRestrictions(), new FormerRequestKeys(), new FormerObjects()));
    all.addAll(FormerWork.converters());
    return all;
  }

  private void readHead() {
    migration = null;
    RuntimePorts ports = node.ports();
    ports
        .workers()
        .execute(() -> {
          Head head = Head.read(store);

          ports.loop().execute(() -> open(head));
        });
  }

  @Override
  public void advanced() {
    if (tenant != null) {
      tenant.advanced();
    } else if (migration != null) {
      migration.advanced();
    } else if (seal != null) {
      seal.advanced();
    }
  }

  @Override
  public int requestsInHand() {
    return tenant == null ? 0 : tenant.errands();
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
    if (migration != null) {
      migration.fence();
    }
    if (tenant != null) {
      tenant.fence();
    }
  }

  private void open(Head head) {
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
    tenant = new ShardEngine(tenure, store, head, node);
    node.onServing(store.shard(), tenant);
  }

  /** A shard that was restored once, and has no origin now, has lost it to an accepted loss. */
  private void seal(Optional<Origin> restoredBefore) {
    if (fenced) {
      return;
    }
    var sealed = new SealedShard(tenure, this::start);
    seal = sealed;
    restoredBefore.ifPresentOrElse(sealed::finishEmpty, () -> node.onSealed(store.shard(), sealed));
  }
}
