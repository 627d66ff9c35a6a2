package dev.holdfast.server.coordinator.ensemble;

import dev.holdfast.server.disk.Boot;
import dev.holdfast.server.disk.RunFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The proof that a member's disk is current: its position, kept where a copy of the data folder
 * does not reach and a reboot wipes it. It moves after each sync and before the acknowledgment.
 */
final class PositionMark implements AutoCloseable {
  private final RunFolder folder;
  private final Path path;
  private final boolean vouches;
  private byte[] seal;
  private Position position = Position.NONE;
  private @Nullable RandomAccessFile file;

  PositionMark(Path runFolder, String name) throws IOException {
    folder = RunFolder.open(runFolder);
    path = folder.file(name);
    vouches = folder.canVouch();
    seal = sealOf(path);
  }

  /** Whether a disk that reaches the mark is thereby current. */
  boolean vouches() {
    return vouches;
  }

  Path path() {
    return path;
  }

  /** What the last trusted run left, if the machine has not rebooted since. */
  synchronized Optional<Position> read() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(path);
      if (bytes.length < 3 * Long.BYTES) {
        return Optional.empty();
      }
      var in = ByteBuffer.wrap(bytes);
      var found = new Position(in.getLong(), in.getLong(), in.getLong());
      return in.equals(ByteBuffer.wrap(seal)) ? Optional.of(found) : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Withdraws the proof, so that a member which stops while it is refilled is still in doubt. */
  void erase() throws IOException {
    Files.deleteIfExists(path);
  }

  /** From now on the disk is known to be current, and every move is written down. */
  synchronized void vouch() throws IOException {
    seal = sealOf(folder.file(path.getFileName().toString()));
    file = new RandomAccessFile(path.toFile(), "rw");
    move(UnaryOperator.identity());
    file.setLength(file.getFilePointer());
  }

  synchronized void move(UnaryOperator<Position> change) throws IOException {
    position = change.apply(position);
    if (file != null) {
      var out = ByteBuffer.allocate(3 * Long.BYTES + seal.length);
      out.putLong(position.acceptedEpoch()).putLong(position.currentEpoch());
      out.putLong(position.zxid()).put(seal);
      file.seek(0);
      file.write(out.array());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** A mark is void after a reboot, and in a copy of its file. */
  private static byte[] sealOf(Path file) throws IOException {
    return (Boot.id() + RunFolder.identityOf(file)).getBytes(StandardCharsets.UTF_8);
  }
}
