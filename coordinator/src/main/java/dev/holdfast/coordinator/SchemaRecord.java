package dev.holdfast.coordinator;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/** The coordinator's copy of the cluster's {@link SchemaHistory}. */
public final class SchemaRecord {
  /** ZooKeeper closes the connection of a client that writes a megabyte to one znode. */
  public static final int BYTES_MAX = 900 << 10;

  private static final int ABSENT = -1;

  private final EnsembleConnection connection;
  private final ZooKeeperLayout layout;

  /** {@code version} is that of the znode. */
  public record Found(SchemaHistory history, int version) {}

  /** Takes the coordinator's history, and returns all that it then knows. */
  public interface Follower {
    SchemaHistory learn(SchemaHistory held) throws InterruptedException;
  }

  SchemaRecord(EnsembleConnection connection, ZooKeeperLayout layout) {
    this.connection = connection;
    this.layout = layout;
  }

  /** Returns the history as it is now. It waits for as long as the ensemble is away. */
  public Found read() throws InterruptedException {
    return connection.retry(this::readFresh);
  }

  /** Replaces what was found, and returns false if it has changed since. It waits, too. */
  public boolean compareAndSet(Found found, SchemaHistory next) throws InterruptedException {
    return connection.retry(znodes -> commit(znodes, found, next));
  }

  /** Merges more into the history, and gives the result. It fails if the ensemble is away. */
  public CompletableFuture<SchemaHistory> merge(SchemaHistory more) {
    return connection.ask(znodes -> merge(znodes, more));
  }

  private SchemaHistory merge(Znodes znodes, SchemaHistory more)
      throws KeeperException, InterruptedException {
    while (true) {
      Found found = readFresh(znodes);
      SchemaHistory merged = found.history.merge(more);
      if (commit(znodes, found, merged)) {
        return merged;
      }
    }
  }

  /**
   * Gives the history to {@code follower} now and after each change, on a background thread. Jars
   * that only the follower knows are put back, since the coordinator may have gone back in time.
   */
  public void follow(Follower follower) {
    connection.keep((znodes, watch) -> {
      while (true) {
        SchemaHistory held =
            znodes.exists(layout.schemas(), watch)
                ? znodes.find(layout.schemas(), SchemaRecord::decode).orElse(SchemaHistory.EMPTY)
                : SchemaHistory.EMPTY;
        SchemaHistory known = follower.learn(held);
        if (!known.jars().stream().allMatch(held::has)
            && known.encode().length <= BYTES_MAX
            && znodes.exists(layout.shards(), null)) {
          merge(znodes, known);
        }
        watch.await();
      }
    });
  }

  /** Writes a new generation's history, before any node can join it. It is safe to repeat. */
  static void carryOver(Znodes znodes, ZooKeeperLayout layout, SchemaHistory history)
      throws KeeperException, InterruptedException {
    znodes.commit(List.of(create(layout, history)));
  }

  static Op create(ZooKeeperLayout layout, SchemaHistory history) {
    return Znodes.create(layout.schemas(), out -> out.bytes(history.encode()));
  }

  private static SchemaHistory decode(Decoder in) {
    return SchemaHistory.decode(in.bytes());
  }

  private Found readFresh(Znodes znodes) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    try {
      var stat = new Stat();
      byte[] data = znodes.zooKeeper().getData(layout.schemas(), false, stat);
      return new Found(Znodes.decode(data, SchemaRecord::decode), stat.getVersion());
    } catch (KeeperException.NoNodeException _) {
      return new Found(SchemaHistory.EMPTY, ABSENT);
    }
  }

  private boolean commit(Znodes znodes, Found found, SchemaHistory next)
      throws KeeperException, InterruptedException {
    byte[] bytes = next.encode();
    if (Arrays.equals(bytes, found.history.encode())) {
      return true;
    }
    Op write =
        found.version == ABSENT
            ? create(layout, next)
            : Znodes.replace(layout.schemas(), found.version, out -> out.bytes(bytes));
    return znodes.commit(List.of(write));
  }
}
