package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.node.shard.Cut;
import dev.holdfast.runtime.node.shard.RestoreRegistry;
import dev.holdfast.runtime.node.shard.SealedShard;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Offspring;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Does to a simulated cluster what the commands {@code backup} and {@code restore} do. */
final class SimulatedBackup implements RestoreRegistry {
  private static final int ROWS_PER_CHUNK = 20;

  private record Shard(long epochs, List<Map.Entry<byte[], byte[]>> rows) {
    int chunks() {
      return Math.ceilDiv(rows.size(), ROWS_PER_CHUNK);
    }

    byte[] chunk(int number) {
      var chunk = new Changes();
      rows.stream()
          .skip((long) number * ROWS_PER_CHUNK)
          .limit(ROWS_PER_CHUNK)
          .forEach(row -> chunk.put(row.getKey(), row.getValue()));
      return chunk.toBytes();
    }
  }

  final long beganAt;
  private final Map<Integer, Shard> shards = new HashMap<>();
  private final Map<Integer, Origin> restored = new HashMap<>();

  private SimulatedBackup(long beganAt) {
    this.beganAt = beganAt;
  }

  /** Tries once, while time passes. A fault may spoil the attempt. */
  static Optional<SimulatedBackup> take(Cluster cluster) {
    var attempt = new Attempt(cluster);
    boolean isWhole = attempt.hold() && attempt.pin() && attempt.confirm();
    attempt.isOver = true;
    attempt.cuts.forEach((node, cut) -> node.post(_ -> cut.resume()));
    return Optional.of(attempt.backup).filter(_ -> isWhole);
  }

  void multiplyBy(int factor) {
    var offspring = new Offspring(shards.size(), factor);
    new TreeMap<>(shards)
        .forEach((number, parent) -> {
          offspring
              .of(number)
              .forEach(child -> shards.put(child, new Shard(parent.epochs, new ArrayList<>())));
          for (Map.Entry<byte[], byte[]> row : parent.rows) {
            offspring
                .heirsOf(number, new Key(row.getKey()))
                .forEach(child -> shards.get(child).rows.add(row));
          }
        });
  }

  /** Gives each shard that waits for it some more. Repeat this until all are open. */
  void loadSomeInto(Cluster cluster) {
    for (NodeProcess process : cluster.nodes()) {
      process.post(node ->
          List.copyOf(node.shards().sealed().entrySet())
              .forEach(it -> loadSome(it.getKey(), it.getValue())));
    }
  }

  private void loadSome(int number, SealedShard sealed) {
    Shard shard = shards.get(number);
    for (int left = 4; left > 0 && sealed.isLoading() && sealed.hasRoom(); left--) {
      int next = sealed.chunksLogged();
      if (next < shard.chunks()) {
        sealed.load(next, shard.chunk(next));
      } else {
        sealed.finish(next, new Origin(backup(), "restored", shard.epochs, 0));
      }
    }
  }

  @Override
  public String backup() {
    return "simulated";
  }

  @Override
  public void save(int shard, Origin origin) {
    restored.putIfAbsent(shard, origin);
  }

  @Override
  public void find(int shard, Consumer<Optional<Origin>> done) {
    done.accept(Optional.ofNullable(restored.get(shard)));
  }

  private static final class Attempt {
    final SimulatedBackup backup;
    final Map<NodeProcess, Cut> cuts = new LinkedHashMap<>();
    boolean isOver;
    private final Cluster cluster;
    private final List<NodeProcess> nodes;

    Attempt(Cluster cluster) {
      this.cluster = cluster;
      nodes = cluster.nodes();
      backup = new SimulatedBackup(cluster.scheduler().now());
    }

    boolean hold() {
      if (!untilAll((process, node) -> cuts.put(process, node.shards().cut()) == null)) {
        return false;
      }
      var held = cuts.values().stream().flatMap(it -> heldBy(it).stream()).toList();
      return held.size() == cluster.layout().shards()
          && held.stream().distinct().count() == held.size();
    }

    private static List<Integer> heldBy(Cut cut) {
      return cut.isBroken() ? List.of() : List.copyOf(cut.shards().keySet());
    }

    boolean pin() {
      return withEach(Cut::settle) && untilEach((node, cut) -> cut.isSettled() && copy(node, cut));
    }

    boolean confirm() {
      return withEach(Cut::resume)
          && withEach(Cut::confirm)
          && untilEach((_, cut) -> cut.isConfirmed());
    }

    private boolean copy(NodeProcess node, Cut cut) {
      cut.shards()
          .forEach((shard, epochs) -> {
            var rows = new ArrayList<Map.Entry<byte[], byte[]>>();
            node.store()
                .reader()
                .scan(
                    shard,
                    new byte[0],
                    Layout.END.bytes(),
                    (key, value) -> rows.add(Map.entry(key, value)));
            backup.shards.put(shard, new Shard(epochs, rows));
          });
      return true;
    }

    private boolean withEach(Consumer<Cut> step) {
      return untilEach((_, cut) -> {
        step.accept(cut);
        return true;
      });
    }

    private boolean untilEach(BiPredicate<NodeProcess, Cut> step) {
      return untilAll((node, _) -> !cuts.get(node).isBroken() && step.test(node, cuts.get(node)));
    }

    /** Repeats a step on each node's loop until it has succeeded there, for a second at most. */
    private boolean untilAll(BiPredicate<NodeProcess, Node> step) {
      var left = new ArrayList<>(nodes);
      for (int tries = 0; tries < 100 && !left.isEmpty(); tries++) {
        for (NodeProcess process : left) {
          process.post(
              node -> left.removeIf(it -> !isOver && it.equals(process) && step.test(it, node)));
        }
        cluster.scheduler().runFor(millis(10));
      }
      return left.isEmpty();
    }
  }
}
