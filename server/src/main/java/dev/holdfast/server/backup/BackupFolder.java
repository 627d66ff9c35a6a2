package dev.holdfast.server.backup;

import static java.util.stream.Collectors.toSet;

import dev.holdfast.host.folder.Folders;
import dev.holdfast.json.Json;
import dev.holdfast.replication.Ownership;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk. {@code shards/} has a file for each shard, which is a run of chunks, each a
 * length and then that many bytes of puts. {@code backup.json} has their checksums, and {@code
 * backup.json.sha256} has its own, so no byte of the folder goes unchecked.
 */
public record BackupFolder(Path path) {
  private static final String MANIFEST = "backup.json";
  private static final String CHECKSUM = MANIFEST + ".sha256";
  private static final String SHARDS = "shards";

  /** Far more than any chunk has. It keeps a damaged length from exhausting the heap. */
  private static final int CHUNK_BYTES_MAX = 4 * Ownership.ENTRY_BYTES_MAX;

  /** A shard whose file was found sound, with what it takes to notice any later change. */
  public record Verified(Manifest.Shard shard, List<Long> chunkChecksums) {}

  /** Gives one shard's chunks in order, and then null. */
  public interface Source {
    byte @Nullable [] next() throws IOException, InterruptedException;
  }

  /** Takes one shard's chunks in order. */
  public interface Sink {
    void accept(byte[] chunk) throws IOException, InterruptedException;
  }

  interface Writer {
    void writeTo(Sink chunks) throws IOException, InterruptedException;
  }

  /** Makes the folder, for its owner's eyes only. It refuses one that holds anything. */
  public void create() throws IOException {
    Folders.create(path);
    if (!Folders.list(path).isEmpty()) {
      throw new IllegalArgumentException(
          path + " is not empty: give each backup a folder of its own");
    }
    Files.createDirectory(
        path.resolve(SHARDS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Writes and syncs one shard's file, in place of any from an earlier attempt. */
  public Manifest.Shard write(int shard, long epochs, Source chunks)
      throws IOException, InterruptedException {
    return writeWith(
        shard,
        epochs,
        out -> {
          for (byte[] next = chunks.next(); next != null; next = chunks.next()) {
            out.accept(next);
          }
        });
  }

  Manifest.Shard writeWith(int shard, long epochs, Writer writer)
      throws IOException, InterruptedException {
    Path file = fileOf(shard);
    MessageDigest digest = sha256();
    try (var out =
        new DataOutputStream(
            new BufferedOutputStream(
                new DigestOutputStream(Files.newOutputStream(file), digest)))) {
      writer.writeTo(chunk -> {
        out.writeInt(chunk.length);
        out.write(chunk);
      });
    }
    Folders.sync(file);
    return new Manifest.Shard(shard, epochs, Files.size(file), hex(digest));
  }

  /** Adds a chunk to a shard's file, for a writer that has too many to keep open. */
  void append(int shard, byte[] chunk) throws IOException {
    byte[] framed =
        ByteBuffer.allocate(Integer.BYTES + chunk.length).putInt(chunk.length).put(chunk).array();
    Files.write(fileOf(shard), framed, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Ends a shard's file, which has all that {@link #append} was given for it, if anything. */
  Manifest.Shard describe(int shard, long epochs) throws IOException {
    Path file = fileOf(shard);
    Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    MessageDigest digest = sha256();
    try (var in = new DigestInputStream(Files.newInputStream(file), digest)) {
      long bytes = in.transferTo(OutputStream.nullOutputStream());
      return new Manifest.Shard(shard, epochs, bytes, hex(digest));
    }
  }

  /** Makes the folder a backup. */
  public void finish(Manifest manifest) throws IOException {
    Folders.sync(path.resolve(SHARDS));
    byte[] json = Json.write(manifest);
    Folders.publish(path, CHECKSUM, ByteBuffer.wrap(checksumFileFor(json)));
    Folders.publish(path, MANIFEST, ByteBuffer.wrap(json));
  }

  /** Fails unless the manifest is exactly what was written, and the folder has just its files. */
  public Manifest manifest() throws IOException {
    Path file = path.resolve(MANIFEST);
    if (Files.notExists(file)) {
      throw new IOException(path + " is not a finished backup: it has no " + MANIFEST);
    }
    byte[] json = Files.readAllBytes(file);
    // Format 1 had no checksum of the manifest.
    boolean hasChecksum =
        Files.exists(path.resolve(CHECKSUM))
            || !new String(json, StandardCharsets.UTF_8).startsWith("{\"format\":1,");
    requireOnly(path, hasChecksum ? Set.of(MANIFEST, CHECKSUM, SHARDS) : Set.of(MANIFEST, SHARDS));
    if (hasChecksum
        && !Arrays.equals(Files.readAllBytes(path.resolve(CHECKSUM)), checksumFileFor(json))) {
      throw new DamagedBackupException(file, "its checksum is not the one in " + CHECKSUM);
    }
    Manifest manifest = Json.read(json, Manifest.class);
    if (manifest.format() < Manifest.OLDEST_FORMAT || manifest.format() > Manifest.FORMAT) {
      throw new IOException(
          "%s has format %d, and this version reads only %d to %d"
              .formatted(path, manifest.format(), Manifest.OLDEST_FORMAT, Manifest.FORMAT));
    }
    requireOnly(
        path.resolve(SHARDS),
        manifest.shards().stream().map(it -> Integer.toString(it.shard())).collect(toSet()));
    return manifest;
  }

  /** Fails unless a shard's file is exactly what was written. */
  public Verified verify(Manifest.Shard shard) throws IOException, InterruptedException {
    Path file = fileOf(shard.shard());
    if (Files.size(file) != shard.bytes()) {
      throw new DamagedBackupException(
          file, "it has %d bytes, not %d".formatted(Files.size(file), shard.bytes()));
    }
    MessageDigest digest = sha256();
    var checksums = new ArrayList<Long>();
    try (var in = new DigestInputStream(Files.newInputStream(file), digest)) {
      split(shard, in, chunk -> checksums.add(checksumOf(chunk)));
    }
    if (!hex(digest).equals(shard.sha256())) {
      throw new DamagedBackupException(file, "its checksum is not the one in " + MANIFEST);
    }
    return new Verified(shard, checksums);
  }

  /**
   * Reads a shard's file, and gives out no chunk that has changed since it was verified. The keys
   * of a damaged chunk would stay in the shard, even if a later run loaded a sound copy.
   */
  public void read(Verified verified, Sink chunks) throws IOException, InterruptedException {
    Path file = fileOf(verified.shard.shard());
    Iterator<Long> checksums = verified.chunkChecksums.iterator();
    try (var in = Files.newInputStream(file)) {
      split(
          verified.shard,
          in,
          chunk -> {
            if (!checksums.hasNext() || checksums.next() != checksumOf(chunk)) {
              throw new DamagedBackupException(file, "it has changed since it was checked");
            }
            chunks.accept(chunk);
          });
    }
  }

  private void split(Manifest.Shard shard, InputStream bytes, Sink chunks)
      throws IOException, InterruptedException {
    var in = new DataInputStream(new BufferedInputStream(bytes));
    try {
      for (long left = shard.bytes(); left > 0; ) {
        int length = in.readInt();
        left -= Integer.BYTES + (long) length;
        if (length < 0 || length > CHUNK_BYTES_MAX || left < 0) {
          throw new DamagedBackupException(fileOf(shard.shard()), "a chunk's length is wrong");
        }
        var chunk = new byte[length];
        in.readFully(chunk);
        chunks.accept(chunk);
      }
    } catch (EOFException _) {
      throw new DamagedBackupException(fileOf(shard.shard()), "it ends too soon");
    }
  }

  /** A file too many may mean that two backups were copied into one folder. */
  private void requireOnly(Path folder, Set<String> names) throws IOException {
    for (Path found : Folders.list(folder)) {
      if (!names.contains(found.getFileName().toString())) {
        throw new DamagedBackupException(path, path.relativize(found) + " is no part of it");
      }
    }
    for (Path expected : names.stream().sorted().map(folder::resolve).toList()) {
      if (Files.notExists(expected)) {
        throw new DamagedBackupException(path, "it has no " + path.relativize(expected));
      }
    }
  }

  private Path fileOf(int shard) {
    return path.resolve(SHARDS).resolve(Integer.toString(shard));
  }

  /** In the format of {@code sha256sum}. */
  private static byte[] checksumFileFor(byte[] manifest) {
    MessageDigest digest = sha256();
    digest.update(manifest);
    return (hex(digest) + "  " + MANIFEST + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  private static long checksumOf(byte[] chunk) {
    var checksum = new CRC32C();
    checksum.update(chunk);
    return checksum.getValue();
  }

  private static String hex(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
