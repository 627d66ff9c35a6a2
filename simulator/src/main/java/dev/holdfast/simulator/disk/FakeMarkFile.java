package dev.holdfast.simulator.disk;

import dev.holdfast.replication.port.MarkFile;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One disk's mark, in a machine's volatile run folder. */
public final class FakeMarkFile implements MarkFile {
  private @Nullable Mark mark;

  @Override
  public Optional<Mark> read() {
    return Optional.ofNullable(mark);
  }

  @Override
  public void write(Mark mark) {
    this.mark = mark;
  }
}
