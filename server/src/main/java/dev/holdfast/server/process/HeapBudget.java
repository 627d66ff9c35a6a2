package dev.holdfast.server.process;

import dev.holdfast.replication.Settings;
import dev.holdfast.runtime.port.Limits;

/**
 * Divides the heap among all that clients, watchers, peers and outside services can make a node
 * hold. Any of them may be full at once, so the shares are in one place, where they can be added
 * up. The rest, about a third, is for the node itself and for the collector to work in. Four shares
 * may be overdrawn, as {@code server/README.md} says, and at worst over an eighth is left.
 */
public record HeapBudget(long heapBytes) {
  private static final int PARTS = 32;

  /** What an idle connection takes, as a heap histogram shows. The rest is charged as it comes. */
  private static final int CONNECTION_BYTES = 3 << 10;

  /** A turn may answer with 8 MiB, which it holds several times over, and others need room too. */
  private static final int TURN_BYTES = 128 << 20;

  /** Links' backlogs are in direct memory, and their bounds do not shrink with the heap. */
  private static final long DIRECT_BYTES_FOR_LINKS = 512 << 20;

  private static final String DIRECT_BYTES_PROPERTY = "io.netty.maxDirectMemory";

  /** What the heap is for, in parts of it. */
  public enum Share {
    /** Applied entries on their way to the archive and back, and parts of snapshots. */
    REPAIR(2),

    /** Entries that the store does not have yet. */
    UNAPPLIED_ENTRIES(2),
    /** Applied changes that the store has yet to write out: a generation filling, one draining. */
    STORE_GENERATIONS(2),
    /** Objects, and their caches. */
    OBJECTS(3),
    /** Requests in mailboxes, and outputs behind gates. */
    WAITING_REQUESTS(1),
    /** Requests on their way to an owner. */
    FORWARDED_REQUESTS(1),
    /** Clients' connections, watchers included, while they hold no request and no answer. */
    CONNECTIONS(1),
    /** Requests being read, and answers that clients have yet to take. */
    HTTP(2),
    /** The views of feeds that are being watched. */
    VIEWS(2),
    /** The calls, messages and timers that are next in line. */
    INDEX_WINDOWS(2);

    private final int parts;

    Share(int parts) {
      this.parts = parts;
    }
  }

  public static HeapBudget ofThisProcess() {
    return new HeapBudget(Runtime.getRuntime().maxMemory());
  }

  public long bytes(Share share) {
    return heapBytes / PARTS * share.parts;
  }

  /** How many clients may be connected, if the limit on files allows. */
  public int connectionsMax() {
    return Math.toIntExact(bytes(Share.CONNECTIONS) / CONNECTION_BYTES);
  }

  /** How many turns may compute at once. What a turn holds is not known until it has ended. */
  public int turnsMax() {
    return Math.clamp(heapBytes / TURN_BYTES, 2, Integer.MAX_VALUE);
  }

  /**
   * Gives Netty as much direct memory as the heap for clients' buffers, and more for the links. By
   * default they would share the former, and a node stops if a link cannot get a buffer. Call it
   * before Netty is loaded.
   */
  public void limitDirectMemory() {
    System.getProperties()
        .putIfAbsent(DIRECT_BYTES_PROPERTY, Long.toString(heapBytes + DIRECT_BYTES_FOR_LINKS));
  }

  public Settings fit(Settings settings) {
    return settings.withMemory(bytes(Share.UNAPPLIED_ENTRIES));
  }

  public Limits fit(Limits limits) {
    return limits.withMemory(
        Math.min(bytes(Share.WAITING_REQUESTS), bytes(Share.FORWARDED_REQUESTS)),
        bytes(Share.OBJECTS),
        bytes(Share.INDEX_WINDOWS),
        bytes(Share.VIEWS));
  }
}
