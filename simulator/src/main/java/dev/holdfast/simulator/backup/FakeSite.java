package dev.holdfast.simulator.backup;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.upload.BackupSettings;
import dev.holdfast.runtime.backup.upload.Site;
import dev.holdfast.runtime.backup.upload.TimeNote;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Loop;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Time;
import dev.holdfast.simulator.world.Cluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A bucket for each generation of a cluster, and each node's unreliable way to it. */
public final class FakeSite implements Cluster.Backups {
  private final Scheduler scheduler;
  private final Dice dice;
  private BackupSettings settings;
  private final SortedMap<Long, MemoryBucket> buckets = new TreeMap<>();
  private final Function<NodeId, ReplicaId> diskOf;
  private final Map<ReplicaId, Long> notes = new HashMap<>();
  private final Map<NodeId, Trouble> troubles = new HashMap<>();

  /** What is wrong with one node's way to the bucket. */
  public enum Trouble {
    NONE,
    AWAY,
    SLOW,
    /** Some requests fail. A write may take effect all the same, at once or seconds later. */
    FLAKY,
    /**
     * The mount is missing. A node that has seen the backup notices that. One that restarts has
     * not, as if its disk were new, and finds an empty place of its own.
     */
    ELSEWHERE,
    /** The mount is missing, and the bare folder has what a false start left there. */
    STALE,
    /** Just the puts of one file fail, the one that is made next after the marker. */
    CHOOSY,
    /** It takes no file until some have been removed. */
    FULL
  }

  public FakeSite(Cluster cluster, Dice dice, BackupSettings settings) {
    scheduler = cluster.scheduler();
    diskOf = node -> cluster.machine(node).replica();
    this.dice = dice;
    this.settings = settings;
  }

  /** That of the newest generation. */
  public MemoryBucket bucket() {
    return buckets.isEmpty() ? new MemoryBucket() : buckets.lastEntry().getValue();
  }

  /** For the nodes that start from now on. */
  public void use(BackupSettings next) {
    settings = next;
  }

  public void set(NodeId node, Trouble trouble) {
    troubles.put(node, trouble);
  }

  @Override
  public Site siteOf(Peer self, Loop loop) {
    MemoryBucket bucket =
        buckets.computeIfAbsent(Generation.numberOf(self.run()), _ -> new MemoryBucket());
    Executor threads =
        task ->
            loop.offLoop(
                dice.scaled(
                    Time.millis(1),
                    Time.millis(troubleOf(self.node()) == Trouble.SLOW ? 3000 : 40)),
                task);
    return new Site(
        "simulated",
        new Way(self.node(), bucket),
        new Note(self.node()),
        MemoryBucket.PLAIN,
        threads,
        Runnable::run,
        rows -> rows,
        () -> new byte[] {1},
        settings);
  }

  private Trouble troubleOf(NodeId node) {
    return troubles.getOrDefault(node, Trouble.NONE);
  }

  private final class Note implements TimeNote {
    private final NodeId node;
    private final long found;
    private long kept;
    private long saved;
    private long forNow;

    Note(NodeId node) {
      this.node = node;
      found = notes.getOrDefault(diskOf.apply(node), 0L);
      kept = found;
    }

    @Override
    public long found() {
      return found;
    }

    @Override
    public void dropFound() {
      kept = 0;
      saveForNow(forNow);
    }

    @Override
    public void save(long millis) {
      saved = Math.max(saved, millis);
      saveForNow(forNow);
    }

    @Override
    public void saveForNow(long millis) {
      forNow = millis;
      notes.put(diskOf.apply(node), Math.max(kept, Math.max(saved, forNow)));
    }
  }

  private final class Way implements Bucket {
    private final NodeId node;
    private final MemoryBucket bucket;
    private final MemoryBucket elsewhere = new MemoryBucket();
    private boolean knowsThePlace;

    Way(NodeId node, MemoryBucket bucket) {
      this.node = node;
      this.bucket = bucket;
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
      requireRoomFor(name);
      if (troubleOf(node) == Trouble.FLAKY && dice.chance(0.3)) {
        scheduler.after(dice.scaled(1, Time.seconds(3)), () -> bucket.put(name, bytes));
        throw new IOException("no answer");
      }
      reached().put(name, bytes);
    }

    @Override
    public void putIfAbsent(String name, byte[] bytes) throws IOException {
      requireRoomFor(name);
      reached().putIfAbsent(name, bytes);
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int length) throws IOException {
      if (troubleOf(node) == Trouble.STALE && name.equals(Marker.NAME)) {
        Marker real = Marker.of(bucket).orElseThrow();
        new Marker(real.layout(), real.cluster(), real.shards(), 1).settleIn(elsewhere);
        return elsewhere.get(name, offset, length);
      }
      byte[] bytes = reached().get(name, offset, length);
      knowsThePlace |= bytes != null && troubleOf(node) != Trouble.ELSEWHERE;
      return bytes;
    }

    @Override
    public List<String> list(String folder, String after) throws IOException {
      return reached().list(folder, after);
    }

    @Override
    public List<String> folders(String folder) throws IOException {
      return reached().folders(folder);
    }

    @Override
    public void delete(List<String> names) throws IOException {
      reached().delete(names);
      troubles.values().removeIf(it -> it == Trouble.FULL);
    }

    @Override
    public boolean mayBeAStandIn() {
      return troubleOf(node) == Trouble.ELSEWHERE;
    }

    @Override
    public boolean isAnotherInUse() {
      return troubleOf(node) == Trouble.STALE;
    }

    private void requireRoomFor(String name) throws IOException {
      if (troubleOf(node) == Trouble.FULL
          || (troubleOf(node) == Trouble.CHOOSY && name.equals(Reached.NAME))) {
        throw new IOException("no space left");
      }
    }

    private MemoryBucket reached() throws IOException {
      Trouble trouble = troubleOf(node);
      if (trouble == Trouble.AWAY
          || trouble == Trouble.STALE
          || (trouble == Trouble.ELSEWHERE && knowsThePlace)
          || (trouble == Trouble.FLAKY && dice.chance(0.1))) {
        throw new IOException("the bucket is away");
      }
      return trouble == Trouble.ELSEWHERE ? elsewhere : bucket;
    }
  }
}
