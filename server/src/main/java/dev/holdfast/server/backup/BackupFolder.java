package dev.holdfast.server.backup;

import dev.holdfast.runtime.app.Json;
import dev.holdfast.server.disk.Folders;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: {@code backup.json}, and in {@code shards/} a file for each shard. Such a file
 * is a run of chunks, each a length and then that many bytes of puts.
 */
public record BackupFolder(Path path) {
  private static final String MANIFEST = "backup.json";
  private static final String SHARDS = "shards";

  /** Gives one shard's chunks in order, and then null. */
  public interface Source {
    byte @Nullable [] next() throws IOException, InterruptedException;
  }

  /** Takes one shard's chunks in order. */
  public interface Sink {
    void accept(byte[] chunk) throws IOException, InterruptedException;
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
    Path file = fileOf(shard);
    MessageDigest digest = sha256();
    try (var out =
        new DataOutputStream(
            new BufferedOutputStream(
                new DigestOutputStream(Files.newOutputStream(file), digest)))) {
      for (byte[] chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
        out.writeInt(chunk.length);
        out.write(chunk);
      }
    }
    Folders.sync(file);
    return new Manifest.Shard(shard, epochs, Files.size(file), hex(digest));
  }

  /** Makes the folder a backup. */
  public void finish(Manifest manifest) throws IOException {
    Folders.sync(path.resolve(SHARDS));
    Folders.publish(path, MANIFEST, ByteBuffer.wrap(Json.write(manifest)));
  }

  public Manifest manifest() throws IOException {
    Path file = path.resolve(MANIFEST);
    if (Files.notExists(file)) {
      throw new IOException(path + " is not a finished backup: it has no " + MANIFEST);
    }
    Manifest manifest;
    try {
      manifest = Json.read(Files.readAllBytes(file), Manifest.class);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged", e);
    }
    if (manifest.format() != Manifest.FORMAT) {
      throw new IOException(
          "%s has format %d, and this version reads only %d"
              .formatted(path, manifest.format(), Manifest.FORMAT));
    }
    List<Manifest.Shard> shards = manifest.shards();
    if (shards == null
        || IntStream.range(0, shards.size()).anyMatch(i -> shards.get(i).shard() != i)) {
      throw new IOException(file + " is damaged: it lacks a shard");
    }
    return manifest;
  }

  /** Fails unless a shard's file is exactly what was written. */
  public void verify(Manifest.Shard shard) throws IOException {
    Path file = fileOf(shard.shard());
    MessageDigest digest = sha256();
    try (var in = new DigestInputStream(Files.newInputStream(file), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    if (!hex(digest).equals(shard.sha256())) {
      throw new IOException(file + " is damaged: its checksum is not the one in " + MANIFEST);
    }
  }

  /** Reads a file that has been {@linkplain #verify verified}. */
  public void read(Manifest.Shard shard, Sink chunks) throws IOException, InterruptedException {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(fileOf(shard.shard()))))) {
      for (long left = shard.bytes(); left > 0; ) {
        byte[] chunk = in.readNBytes(in.readInt());
        left -= Integer.BYTES + chunk.length;
        chunks.accept(chunk);
      }
    }
  }

  private Path fileOf(int shard) {
    return path.resolve(SHARDS).resolve(Integer.toString(shard));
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
