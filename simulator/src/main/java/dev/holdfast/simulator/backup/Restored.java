package dev.holdfast.simulator.backup;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.read.Moment;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.backup.read.Tail;
import dev.holdfast.runtime.node.inspect.ShardValues;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.node.shard.RestoreRegistry;
import dev.holdfast.runtime.node.shard.SealedShard;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.simulator.disk.ShardState;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.NodeProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The shards of one moment of a continuous backup, which can be loaded into a new cluster. */
public final class Restored implements RestoreRegistry {
  private static final int ROWS_PER_CHUNK = 20;

  private final Moment moment;
  private final SortedMap<Integer, ShardState> shards = new TreeMap<>();
  private final SortedMap<Integer, Long> positions;
  private final Map<Integer, Origin> origins = new HashMap<>();

  public Restored(Moment moment) throws IOException {
    this.moment = moment;
    moment.recipes().keySet().forEach(shard -> shards.put(shard, new ShardState()));
    positions = moment.fold((shard, changes) -> changes.forEach(stateOf(shard)::apply));
  }

  /** Goes round the files that turn out to be damaged, as the commands do. */
  public static Restored despiteDamage(Moments moments, Moment first) throws IOException {
    for (Moment moment = first; ; ) {
      try {
        return new Restored(moment);
      } catch (DamagedFileException damage) {
        moment = moments.without(damage, moment);
      }
    }
  }

  /** Follows on from here. */
  public Tail tail() {
    return moment.tail();
  }

  public long millis() {
    return moment.millis();
  }

  public long dateMillis() {
    return Eras.dateOf(millis());
  }

  public SortedMap<Integer, Long> positions() {
    return positions;
  }

  /** The epoch of the owner who vouched for the shard. */
  public long epochOf(int shard) {
    return Objects.requireNonNull(moment.recipes().get(shard)).ordinal();
  }

  public ShardState stateOf(int shard) {
    return Objects.requireNonNull(shards.get(shard));
  }

  /** Returns the row of each shard's last stamp. */
  Stream<byte[]> stamps() {
    return shards.values().stream()
        .map(it -> it.get(Layout.BACKUP_CLOCK.bytes()))
        .filter(Objects::nonNull);
  }

  /** Whether a shard's last write is of this era, and dated days before a true time. */
  boolean hasWritesDatedLongBefore(long trueMillis) {
    return stamps()
        .mapToLong(it -> new Decoder(it).number())
        .anyMatch(it ->
            Eras.of(it) == Eras.of(millis())
                && Eras.dateOf(it) < trueMillis - DateAudit.PLAUSIBLE_MILLIS_MAX);
  }

  /** Decodes every cell and map entry, as {@code export} does. */
  public List<StoredValue> values() {
    var all = new ArrayList<StoredValue>();
    for (ShardState state : shards.values()) {
      var values = new ShardValues(_ -> true);
      state
          .rows()
          .forEach((key, row) ->
              Optional.ofNullable(values.decode(new Key(key), row)).ifPresent(all::add));
    }
    return all;
  }

  /** Gives each shard that waits for it some more. Repeat this until all are open. */
  public void loadSomeInto(Cluster cluster) {
    for (NodeProcess process : cluster.nodes()) {
      process.post(node -> new TreeMap<>(node.shards().sealed()).forEach(this::loadSome));
    }
  }

  @Override
  public String backup() {
    return "simulated";
  }

  @Override
  public void save(int shard, Origin origin) {
    origins.putIfAbsent(shard, origin);
  }

  @Override
  public void find(int shard, Consumer<Optional<Origin>> done) {
    done.accept(Optional.ofNullable(origins.get(shard)));
  }

  private void loadSome(int shard, SealedShard sealed) {
    var rows = List.copyOf(stateOf(shard).rows().entrySet());
    while (sealed.isLoading() && sealed.hasRoom()) {
      int next = sealed.chunksLogged();
      if (next * ROWS_PER_CHUNK < rows.size()) {
        var chunk = new Changes();
        rows.stream()
            .skip((long) next * ROWS_PER_CHUNK)
            .limit(ROWS_PER_CHUNK)
            .forEach(it -> chunk.put(it.getKey(), it.getValue()));
        sealed.load(next, chunk.toBytes());
      } else {

        sealed.finish(next, new Origin(backup(), "restored", epochOf(shard), 0));
      }
    }
  }
}
