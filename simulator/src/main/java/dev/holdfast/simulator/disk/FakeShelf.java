package dev.holdfast.simulator.disk;

import dev.holdfast.replication.log.Shelf;
import java.util.ArrayList;
import java.util.List;

/** It lets a node hold so little that many an ordinary restart shelves entries. */
final class FakeShelf implements Shelf {
  private final List<byte[]> contents = new ArrayList<>();

  @Override
  public long heldBytesMax() {
    return 1 << 10;
  }

  @Override
  public long put(byte[] bytes) {
    contents.add(bytes);
    return contents.size() - 1L;
  }

  @Override
  public byte[] get(long place) {
    return contents.get((int) place);
  }

  @Override
  public void clear() {
    contents.clear();
  }
}
