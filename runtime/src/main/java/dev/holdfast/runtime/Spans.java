package dev.holdfast.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes spans of time to a mapped file in $HOLDFAST_SPANS, for bench/tails.py. */
public final class Spans {
  private static final int MAX = 4 << 20;
  private static final LongBuffer FILE = open();
  private static final AtomicInteger NEXT = new AtomicInteger();

  public static void add(int kind, long from, long to, long value) {
    if (FILE != null) {
      int at = (NEXT.getAndIncrement() & (MAX - 1)) * 4;
      FILE.put(at, kind).put(at + 1, from).put(at + 2, to).put(at + 3, value);
    }
  }

  private static LongBuffer open() {
    String folder = System.getenv("HOLDFAST_SPANS");
    if (folder == null) return null;
    try (var file =
        new RandomAccessFile(folder + "/" + ProcessHandle.current().pid() + ".spans", "rw")) {
      LongBuffer all =
          file.getChannel()
              .map(FileChannel.MapMode.READ_WRITE, 0, MAX * 32L)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      for (int i = 0; i < MAX * 4; i += 512) all.put(i, 0);
      return all;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
