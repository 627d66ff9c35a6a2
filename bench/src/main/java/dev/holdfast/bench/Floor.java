package dev.holdfast.bench;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What no replicated write can beat on this machine, however little else it does. */
@Command(name = "floor", description = "One round trip on loopback and one sync, with no cluster.")
final class Floor implements Callable<Integer> {
  private static final int WRITES = 10_000;
  private static final int BLOCK_BYTES = 4096;

  @Option(names = "--dir", paramLabel = "DIR", description = "A folder on the disk to try.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var log =
            FileChannel.open(Files.createTempFile(dir, "floor", ""), WRITE, DELETE_ON_CLOSE);
        var listener = new ServerSocket(0, 1, loopback);
        var owner = new Socket(loopback, listener.getLocalPort());
        var follower = listener.accept()) {
      // Written beforehand, as a log's segments are, so that a sync changes no metadata.
      for (int i = 0; i < WRITES; i++) {
        log.write(ByteBuffer.allocate(BLOCK_BYTES));
      }
      log.force(true);
      Thread.ofPlatform().daemon().start(() -> follow(follower, log));
      long[] nanos = time(owner);
      Arrays.sort(nanos);
      System.out.printf(
          "floor: p50 %.2f ms, p99 %.2f ms%n",
          nanos[WRITES / 2] / 1e6, nanos[WRITES * 99 / 100] / 1e6);
    }
    return 0;
  }

  private static long[] time(Socket owner) throws IOException {
    long[] nanos = new long[WRITES];
    for (int i = 0; i < WRITES; i++) {
      long began = System.nanoTime();
      owner.getOutputStream().write(new byte[BLOCK_BYTES]);
      if (owner.getInputStream().read() < 0) {
        throw new IOException("the write was not synced");
      }
      nanos[i] = System.nanoTime() - began;
    }
    return nanos;
  }

  private static void follow(Socket follower, FileChannel log) {
    try (follower) {
      for (long i = 0; i < WRITES; i++) {
        log.write(
            ByteBuffer.wrap(follower.getInputStream().readNBytes(BLOCK_BYTES)), i * BLOCK_BYTES);
        log.force(false);
        follower.getOutputStream().write(1);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
