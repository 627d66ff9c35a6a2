package dev.holdfast.faults.cluster;

import java.util.ArrayList;
import java.util.List;

/** Hands out each port once, from blocks that this JVM keeps from other tests until it exits. */
public final class FreePorts {
  private static final List<PortBlock> BLOCKS = new ArrayList<>();
  private static int next;

  private FreePorts() {}

  /** The first of {@code count} consecutive ports that are free on loopback. */
  public static synchronized int run(int count) {
    if (BLOCKS.isEmpty() || next + count > BLOCKS.getLast().spare()) {
      BLOCKS.add(PortBlock.reserve());
      next = BLOCKS.getLast().base();
    }
    int first = next;
    next += count;
    return first;
  }

  public static boolean isFree(int port) {
    return PortBlock.isFree(port);
  }
}
