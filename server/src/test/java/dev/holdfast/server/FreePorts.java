package dev.holdfast.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports below the range that the kernel hands out to outgoing connections. */
public final class FreePorts {
  private FreePorts() {}

  /** The first of {@code count} consecutive ports that are free on loopback. */
  public static int run(int count) {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(20_000, 32_768 - count);
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
