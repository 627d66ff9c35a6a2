package dev.holdfast.simulator.world;

import dev.holdfast.runtime.port.AnswerFile;
import java.io.ByteArrayOutputStream;
import java.util.Optional;

/** A file on a disk that always has room. */
final class FakeAnswerFile implements AnswerFile {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  @Override
  public boolean tryAppend(byte[] part) {
    bytes.writeBytes(part);
    return true;
  }

  @Override
  public int sizeBytes() {
    return bytes.size();
  }

  @Override
  public Optional<byte[]> take() {
    byte[] body = bytes.toByteArray();
    discard();
    return Optional.of(body);
  }

  @Override
  public void discard() {
    bytes.reset();
  }
}
