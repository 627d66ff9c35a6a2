package dev.holdfast.replication.log;

import java.util.ArrayList;
import java.util.List;

/** A shelf in memory. */
public record ListShelf(long heldBytesMax, List<byte[]> contents) implements Shelf {
  public ListShelf(long heldBytesMax) {
    this(heldBytesMax, new ArrayList<>());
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
