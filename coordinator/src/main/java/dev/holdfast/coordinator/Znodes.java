package dev.holdfast.coordinator;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Typed reads and writes within one ZooKeeper session. Nothing here retries: a read is fresh only
 * if it follows a write in the same session, so a sequence of calls must be repeated as a whole.
 */
record Znodes(ZooKeeper zooKeeper) {
  private static final int FORMAT = 1;
  private static final int READS_PER_BATCH = 500;
  static final int ANY_VERSION = -1;

  static byte[] encode(Consumer<Encoder> writer) {
    var out = new Encoder().tag(FORMAT);
    writer.accept(out);
    return out.toBytes();
  }

  static <T> T decode(byte[] data, Function<Decoder, T> reader) {
    var in = new Decoder(data);
    int format = in.tag();
    if (format != FORMAT) {
      throw new MalformedException(
          "the coordinator's data has format " + format + ", but this version reads " + FORMAT);
    }
    return reader.apply(in);
  }

  static Op create(String path, Consumer<Encoder> writer) {
    return Op.create(path, encode(writer), ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  static Op createEmpty(String path) {
    return Op.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  static Op replace(String path, int version, Consumer<Encoder> writer) {
    return Op.setData(path, encode(writer), version);
  }

  /**
   * Does all of {@code writes} or none.
   *
   * @return false if a version had moved on, or something to be created was there already
   */
  boolean commit(List<Op> writes) throws KeeperException, InterruptedException {
    try {
      zooKeeper.multi(writes);
      return true;
    } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException _) {
      return false;
    }
  }

  void put(String path, Consumer<Encoder> writer) throws KeeperException, InterruptedException {
    if (zooKeeper.exists(path, false) != null || !commit(List.of(create(path, writer)))) {
      zooKeeper.setData(path, encode(writer), ANY_VERSION);
    }
  }

  /** Makes later reads fresh. ZooKeeper's own sync does not: it consults no quorum. */
  void barrier(ZooKeeperLayout layout) throws KeeperException, InterruptedException {
    zooKeeper.setData(layout.barrier(), new byte[0], ANY_VERSION);
  }

  <T> T read(String path, Function<Decoder, T> reader)
      throws KeeperException, InterruptedException {
    return read(path, reader, null);
  }

  <T> T read(String path, Function<Decoder, T> reader, @Nullable Watcher watcher)
      throws KeeperException, InterruptedException {
    return decode(zooKeeper.getData(path, watcher, null), reader);
  }

  <T> Optional<T> find(String path, Function<Decoder, T> reader)
      throws KeeperException, InterruptedException {
    try {
      return Optional.of(read(path, reader));
    } catch (KeeperException.NoNodeException _) {
      return Optional.empty();
    }
  }

  /** Reads many small znodes in few round trips. */
  <T> List<T> readAll(List<String> paths, Function<Decoder, T> reader)
      throws KeeperException, InterruptedException {
    return readAll(paths, reader, /* mayBeAbsent= */ false);
  }

  private <T> List<T> readAll(List<String> paths, Function<Decoder, T> reader, boolean mayBeAbsent)
      throws KeeperException, InterruptedException {
    var values = new ArrayList<T>(paths.size());
    for (List<Op> batch :
        paths.stream().map(Op::getData).gather(Gatherers.windowFixed(READS_PER_BATCH)).toList()) {
      for (OpResult result : zooKeeper.multi(batch)) {
        if (result instanceof OpResult.ErrorResult error) {
          if (mayBeAbsent && error.getErr() == KeeperException.Code.NONODE.intValue()) {
            continue;
          }
          throw KeeperException.create(
              KeeperException.Code.get(error.getErr()), paths.get(values.size()));
        }
        values.add(decode(((OpResult.GetDataResult) result).getData(), reader));
      }
    }
    return values;
  }

  /** Reads those of many small znodes that exist. */
  <T> List<T> findAll(List<String> paths, Function<Decoder, T> reader)
      throws KeeperException, InterruptedException {
    return readAll(paths, reader, /* mayBeAbsent= */ true);
  }

  List<String> children(String path, @Nullable Watcher watcher)
      throws KeeperException, InterruptedException {
    return zooKeeper.getChildren(path, watcher);
  }

  boolean exists(String path, @Nullable Watcher watcher)
      throws KeeperException, InterruptedException {
    return zooKeeper.exists(path, watcher) != null;
  }
}
