package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the parts of snapshots, and the blocks read from the archive, that a node holds, however
 * many shards it sends or takes at once.
 *
 * <p>One receiver gets at most half of the room, so that one which has stalled stops no other.
 * Parts that wait for {@link RepairCredit} get half of that, so that they hold up no urgent one.
 * The oldest transfer goes first, since one that has ended needs no entries kept for it.
 */
final class RepairRoom {
  /** A part's size is known only once it has been read, so each read may overdraw the room. */
  private static final int READS_MAX = 2;

  private static final int BATCHES_MAX = 128;

  private record Request(NodeId to, BooleanSupplier isUrgent, Runnable read) {}

  private final long bytesMax;
  private final TreeMap<Long, Request> waitingByTransfer = new TreeMap<>();
  private final Map<NodeId, Long> bytesByReceiver = new HashMap<>();
  private long sendingBytes;
  private long stagingBytes;
  private int reads;
  private boolean admitting;

  RepairRoom(Settings settings) {
    bytesMax = (long) BATCHES_MAX * settings.batchBytes();
  }

  /** Runs {@code read} once there is room for a part. It must lead to one {@link #onRead}. */
  void ask(long transfer, NodeId to, BooleanSupplier isUrgent, Runnable read) {
    waitingByTransfer.put(transfer, new Request(to, isUrgent, read));
    admit();
  }

  void withdraw(long transfer) {
    waitingByTransfer.remove(transfer);
  }

  /** The part has been made, and holds {@code bytes} until they are released. */
  void onRead(NodeId to, long bytes) {
    reads--;
    release(to, -bytes);
  }

  void release(NodeId to, long bytes) {
    sendingBytes -= bytes;
    bytesByReceiver.merge(to, -bytes, Long::sum);
    bytesByReceiver.remove(to, 0L);
  }

  /** To be called whenever room may have come free, or a transfer have become urgent. */
  void admit() {
    if (admitting) {
      return;
    }
    admitting = true;
    for (Request next = takeNext(); next != null; next = takeNext()) {
      reads++;
      next.read.run();
    }
    admitting = false;
  }

  /** Whether a part that has arrived may wait for the store. If not, its sender will repeat it. */
  boolean tryStage(long bytes) {
    if (!canStage()) {
      return false;
    }
    stagingBytes += bytes;
    return true;
  }

  boolean canStage() {
    return stagingBytes < bytesMax / 2;
  }

  void onStaged(long bytes) {
    stagingBytes -= bytes;
  }

  private @Nullable Request takeNext() {
    if (reads == READS_MAX || sendingBytes >= bytesMax) {
      return null;
    }
    for (var requests = waitingByTransfer.values().iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      long held = bytesByReceiver.getOrDefault(request.to, 0L);
      if (held < bytesMax / 4 || (held < bytesMax / 2 && request.isUrgent.getAsBoolean())) {
        requests.remove();
        return request;
      }
    }
    return null;
  }
}
