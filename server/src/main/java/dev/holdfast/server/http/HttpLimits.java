package dev.holdfast.server.http;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.SocketBudget;
import java.time.Duration;

/**
 * What clients may ask of a server.
 *
 * @param sockets for its connections, upgraded ones included
 * @param headBytesMax for the request line, and again for the headers
 * @param pipelineDepthMax reads of one connection that are served at once; the rest wait unread
 * @param heldBytesMax of requests and answers. Above it, large ones are refused and pipelining
 *     stops. At half as much again, connections are closed.
 * @param timeout how long a request may take to arrive, and an answer to be taken
 * @param idle how long a connection may go without a request
 */
public record HttpLimits(
    SocketBudget sockets,
    int headBytesMax,
    int bodyBytesMax,
    int pipelineDepthMax,
    long heldBytesMax,
    Duration timeout,
    Duration idle) {

  /** For the port that the public reaches, whose requests and answers get {@code shareBytes}. */
  public static HttpLimits forClients(SocketBudget sockets, long shareBytes) {
    return new HttpLimits(
        sockets,
        16 << 10,
        Router.BODY_BYTES_MAX,
        1024,
        MemoryBudget.within(shareBytes),
        Duration.ofSeconds(15),
        Duration.ofMinutes(5));
  }

  public static HttpLimits forOperators(HeapBudget heap) {
    return new HttpLimits(
        new SocketBudget(SocketBudget.privatePortMax()),
        16 << 10,
        Ownership.ENTRY_BYTES_MAX, // A restore sends whole entries.
        8,
        Math.clamp(
            heap.bytes(HeapBudget.Share.HTTP) / 2, Ownership.ENTRY_BYTES_MAX + (1 << 20), 32 << 20),
        Duration.ofSeconds(15),
        Duration.ofMinutes(2));
  }
}
