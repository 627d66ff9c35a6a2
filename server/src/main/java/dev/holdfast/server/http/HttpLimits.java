package dev.holdfast.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What clients may ask of a server.
 *
 * @param connectionsMax upgraded ones included
 * @param headBytesMax for the request line, and again for the headers
 * @param pipelineDepthMax requests of one connection that are served at once; the rest wait unread
 * @param heldBytesMax of requests and answers. Above it, large ones are refused and pipelining
 *     stops.
 * @param patience how long a request may take to arrive, and an answer to be taken
 * @param idle how long a connection may go without a request
 */
public record HttpLimits(
    int connectionsMax,
    int headBytesMax,
    int bodyBytesMax,
    int pipelineDepthMax,
    long heldBytesMax,
    Duration patience,
    Duration idle) {

  /** For the port that the public reaches. */
  public static HttpLimits forClients() {
    return new HttpLimits(
        spareDescriptors(),
        16 << 10,
        1 << 20,
        1024,
        Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8),
        Duration.ofSeconds(15),
        Duration.ofMinutes(5));
  }

  public static HttpLimits forOperators() {
    return new HttpLimits(
        256, 16 << 10, 64 << 10, 8, 32 << 20, Duration.ofSeconds(15), Duration.ofMinutes(2));
  }

  /** Clients must never take the descriptor that the log needs for its next segment. */
  private static int spareDescriptors() {
    long allowed =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return Math.clamp(allowed - Math.min(allowed / 2, 2000), 1, 200_000);
  }
}
