package dev.holdfast.server.coordinator.ensemble;

import dev.holdfast.server.disk.Boot;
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
  private final Path path;
  private final byte[] bootId = Boot.id().getBytes(StandardCharsets.UTF_8);
  private Position position = Position.NONE;
  private @Nullable RandomAccessFile file;

  PositionMark(Path path) throws IOException {
    this.path = path;
    Files.createDirectories(path.toAbsolutePath().getParent());
  }

  Path path() {
    return path;
  }

  /** What the last trusted run left, if the machine has not rebooted since. */
  Optional<Position> read() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(path);
      if (bytes.length < 3 * Long.BYTES) {
        return Optional.empty();
      }
      var in = ByteBuffer.wrap(bytes);
      var found = new Position(in.getLong(), in.getLong(), in.getLong());
      return in.equals(ByteBuffer.wrap(bootId)) ? Optional.of(found) : Optional.empty();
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
    file = new RandomAccessFile(path.toFile(), "rw");
    move(UnaryOperator.identity());
  }

  synchronized void move(UnaryOperator<Position> change) throws IOException {
    position = change.apply(position);
    if (file != null) {
      var out = ByteBuffer.allocate(3 * Long.BYTES + bootId.length);
      out.putLong(position.acceptedEpoch()).putLong(position.currentEpoch());
      out.putLong(position.zxid()).put(bootId);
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
}
