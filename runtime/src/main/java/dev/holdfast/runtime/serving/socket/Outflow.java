package dev.holdfast.runtime.serving.socket;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The way to one entry node, which may be this one. All of this node's streams share its room, and
 * those that must wait take turns. For the loop only.
 */
final class Outflow {
  /** A second's worth. */
  private static final int STALLED_TICKS = 100;

  private final BooleanSupplier hasRoom;
  private final BooleanSupplier isCarrying;
  private final Consumer<byte[]> link;
  private final SequencedSet<OwnerStream> waiting = new LinkedHashSet<>();
  private int ticksWithoutRoom;

  Outflow(BooleanSupplier hasRoom, BooleanSupplier isCarrying, Consumer<byte[]> link) {
    this.hasRoom = hasRoom;
    this.isCarrying = isCarrying;
    this.link = link;
  }

  /** Returns whether a frame may go without waiting its turn. */
  boolean isClear() {
    return waiting.isEmpty() && hasRoom.getAsBoolean();
  }

  void send(byte[] frame) {
    link.accept(frame);
  }

  void await(OwnerStream stream) {
    waiting.add(stream);
  }

  /** Gives the room that has come free to the streams that wait, a frame at a time. */
  void flush() {
    while (!waiting.isEmpty() && hasRoom.getAsBoolean()) {
      ticksWithoutRoom = 0;
      waiting.removeFirst().takeTurn();
    }
  }

  void forget(OwnerStream stream) {
    waiting.remove(stream);
  }

  void tick() {
    ticksWithoutRoom = waiting.isEmpty() ? 0 : ticksWithoutRoom + 1;
  }

  /** Room comes back only behind a whole frame, for which a slow link may need longer. */
  boolean isStalled() {
    return ticksWithoutRoom >= STALLED_TICKS && !isCarrying.getAsBoolean();
  }
}
