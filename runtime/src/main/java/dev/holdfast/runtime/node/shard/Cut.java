package dev.holdfast.runtime.node.shard;

import dev.holdfast.replication.Ownership;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One node's part in choosing the moment of a backup, for the shards that it served when this was
 * made. For the loop only.
 *
 * <p>Every node first holds its outboxes. Then every node pins its store, once that {@linkplain
 * #isSettled has all that was committed}. Then every node resumes. A message that a pinned receiver
 * has accepted was sent before its sender's hold, so the pinned sender knows of sending it. One
 * that a pinned sender has forgotten was accepted before that hold, so the pinned receiver has it.
 * The argument needs each shard to have had one owner throughout, which {@link #isConfirmed}
 * proves.
 */
public final class Cut {
  private final List<ShardEngine> engines;
  private final Map<ShardEngine, Long> positions = new LinkedHashMap<>();
  private final Map<ShardEngine, Long> rounds = new LinkedHashMap<>();
  private boolean holding = true;

  Cut(Collection<ShardEngine> served) {
    engines = List.copyOf(served);
    engines.forEach(engine -> engine.messages().hold());
  }

  /** Returns its shards, each with the {@linkplain Origin#ordinalOf ordinal} of its ownership. */
  public SortedMap<Integer, Long> shards() {
    var shards = new TreeMap<Integer, Long>();
    engines.forEach(it -> shards.put(ownership(it).shard(), it.origin().ordinalOf(ownership(it))));
    return shards;
  }

  /** Returns whether a shard has changed hands. If so, nothing but {@link #resume} may be used. */
  public boolean isBroken() {
    return engines.stream().anyMatch(engine -> engine.objects().isFenced());
  }

  /** Returns whether the outboxes have been held without a break. */
  public boolean isHolding() {
    return holding;
  }

  /** Notes how far each shard is committed. Call it only once every node holds. */
  public void settle() {
    engines.forEach(engine -> positions.put(engine, ownership(engine).committed()));
  }

  /** Returns whether the store has all that was committed at {@link #settle}. */
  public boolean isSettled() {
    return positions.entrySet().stream()
        .allMatch(it -> ownership(it.getKey()).applied() >= it.getValue());
  }

  /** Lets messages flow again. It may be repeated. */
  public void resume() {
    if (holding) {
      holding = false;
      engines.forEach(engine -> engine.messages().resume());
    }
  }

  /** G3: asks each shard's voters to confirm its epoch. Call it only once every node has pinned. */
  public void confirm() {
    engines.forEach(engine -> rounds.put(engine, ownership(engine).nextRound()));
  }

  /** Returns whether no other owner can have served any of the shards before {@link #confirm}. */
  public boolean isConfirmed() {
    return rounds.entrySet().stream()
        .allMatch(it -> ownership(it.getKey()).confirmedRound() >= it.getValue());
  }

  private static Ownership ownership(ShardEngine engine) {
    return engine.objects().ownership();
  }
}
