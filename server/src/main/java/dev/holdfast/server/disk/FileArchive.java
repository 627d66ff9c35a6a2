package dev.holdfast.server.disk;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.port.LogArchive;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive as a folder with one checksummed file for each block. It takes at most half of the
 * room that the disk can spare.
 */
public final class FileArchive implements LogArchive, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileArchive.class);

  /** Replication waits for its writes and reads, and deletes each block once. */
  private static final int QUEUED_MAX = 1 << 20;

  /** Left to the kernel, large blocks would go out in bursts, and hold up the log's syncs. */
  private static final int SYNCED_BYTES_MIN = 512 << 10;

  private final Path folder;
  private final LongSupplier spareBytes;
  private final Executor loop;
  private final BlockingQueue<Runnable> operations = new LinkedBlockingQueue<>(QUEUED_MAX);
  private final Thread thread;

  /** The size of each block's file. For the archive's thread only. */
  private final Map<Long, Integer> fileBytes = new HashMap<>();

  private long diskBytes;

  /** Whether the last write failed, so that a full disk is reported once and not for each block. */
  private boolean isFailing;

  /** Deletes what an earlier run left in the folder. */
  FileArchive(Path folder, LongSupplier spareBytes, Executor loop, Consumer<Throwable> stopNode)
      throws IOException {
    this.folder = folder;
    this.spareBytes = spareBytes;
    this.loop = loop;
    Folders.create(folder);
    Folders.makePrivate(folder);
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    thread = Thread.ofPlatform().name("log-archive").daemon().start(() -> run(stopNode));
  }

  @Override
  public void write(long block, List<Entry> entries, Consumer<Boolean> done) {
    submit(() -> {
      boolean isSaved = save(block, entries);
      loop.execute(() -> done.accept(isSaved));
    });
  }

  @Override
  public void read(long block, Consumer<List<Entry>> done) {
    submit(() -> {
      List<Entry> entries = load(block);
      loop.execute(() -> done.accept(entries));
    });
  }

  @Override
  public void delete(long block) {
    submit(() -> {
      try {
        Files.deleteIfExists(fileOf(block));
        diskBytes -= Objects.requireNonNullElse(fileBytes.remove(block), 0);
      } catch (IOException e) {
        LOG.warn("Could not delete {}: {}", fileOf(block), e.toString());
      }
    });
  }

  /** Abandons the operations that have not begun. */
  @Override
  public void close() {
    operations.clear();
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void submit(Runnable operation) {
    Invariant.check(operations.offer(operation), "the log's archive has stopped working");
  }

  private void run(Consumer<Throwable> stopNode) {

    try {
      while (true) {
        operations.take().run();
      }
    } catch (InterruptedException closed) {
      // The node is stopping.
    } catch (Throwable failure) {
      stopNode.accept(failure);
    }
  }

  private boolean save(long block, List<Entry> entries) {
    byte[] packed = new Encoder(Entry.encodedBytes(entries)).list(entries, Entry::write).toBytes();
    try {
      writeFile(block, packed);
      fileBytes.put(block, packed.length);
      diskBytes += packed.length;
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn(
            "Could not write {}, so a replica will get a snapshot: {}",
            fileOf(block),
            e.toString());
      }
      isFailing = true;
    }
    return !isFailing;
  }

  private void writeFile(long block, byte[] packed) throws IOException {
    if (diskBytes + packed.length > spareBytes.getAsLong()) {
      throw new IOException("the disk cannot spare the room");
    }
    try (var file = new FileOutputStream(fileOf(block).toFile())) {
      file.write(new Encoder().number(checksum(block, packed)).toBytes());
      file.write(packed);
      if (packed.length >= SYNCED_BYTES_MIN) {
        file.getFD().sync();
      }
    }
  }

  private List<Entry> load(long block) {
    try {
      var file = new Decoder(Files.readAllBytes(fileOf(block)));
      long checksum = file.number();
      byte[] packed = file.raw(file.remaining());
      if (checksum != checksum(block, packed)) {
        throw new MalformedException("its checksum is wrong");
      }
      return new Decoder(packed).list(Entry::read);
    } catch (IOException | MalformedException e) {
      LOG.warn("{} is lost, so a replica will get a snapshot: {}", fileOf(block), e.toString());
      return List.of();
    }
  }

  /** It covers the block's number, so that one file cannot pass for another. */
  private static long checksum(long block, byte[] packed) {
    var crc = new CRC32C();
    crc.update(new Encoder().number(block).toBytes());
    crc.update(packed);
    return crc.getValue();
  }

  private Path fileOf(long block) {
    return folder.resolve(block + ".block");
  }
}
