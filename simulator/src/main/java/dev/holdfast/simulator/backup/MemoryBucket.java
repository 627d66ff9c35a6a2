package dev.holdfast.simulator.backup;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Compression;
import dev.holdfast.runtime.backup.file.Horizon;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.read.Archive;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Files in memory. A test may change them behind the backup's back. */
public final class MemoryBucket implements Bucket {
  /** Leaves bytes as they are. */
  public static final Compression PLAIN =
      new Compression() {
        @Override
        public byte[] compress(byte[] plain) {
          return plain;
        }

        @Override
        public byte[] expand(byte[] compressed, int plainBytes) {
          return compressed;
        }
      };

  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final NavigableMap<String, byte[]> deleted = new TreeMap<>();
  private long writes;
  private long reads;

  public NavigableMap<String, byte[]> files() {
    return files;
  }

  public long writes() {
    return writes;
  }

  public long reads() {
    return reads;
  }

  /** Returns a copy as it would be if the nodes had never removed anything. */
  public MemoryBucket unpruned() {
    var copy = new MemoryBucket();
    copy.files.putAll(deleted);
    copy.files.putAll(files);
    copy.files.remove(Horizon.NAME);
    return copy;
  }

  /** Loses a file behind the nodes' backs. */
  public void lose(String name) {
    files.remove(name);
    deleted.remove(name);
  }

  /** Opens the backup, if any node has begun one. */
  public Optional<Archive> open() throws IOException {
    return Marker.of(this).map(marker -> new Archive(this, marker, PLAIN, Runnable::run));
  }

  @Override
  public void put(String name, byte[] bytes) {
    writes++;
    files.put(name, bytes);
  }

  @Override
  public void putIfAbsent(String name, byte[] bytes) {
    files.putIfAbsent(name, bytes);
  }

  @Override
  public byte @Nullable [] get(String name, long offset, int length) {
    reads++;
    byte[] file = files.get(name);
    return file == null
        ? null
        : Arrays.copyOfRange(
            file,
            (int) Math.min(offset, file.length),
            (int) Math.min(offset + length, file.length));
  }

  @Override
  public List<String> list(String folder, String after) {
    return below(folder).filter(name -> name.compareTo(after) > 0).limit(PAGE).toList();
  }

  @Override
  public List<String> folders(String folder) {
    return below(folder)
        .map(name -> name.substring(folder.length() + 1).split("/", 2)[0])
        .distinct()
        .toList();
  }

  @Override
  public void delete(List<String> names) {
    names.forEach(
        name -> Optional.ofNullable(files.remove(name)).ifPresent(it -> deleted.put(name, it)));
  }

  private Stream<String> below(String folder) {
    return files.subMap(folder + "/", folder + "0").keySet().stream();
  }
}
