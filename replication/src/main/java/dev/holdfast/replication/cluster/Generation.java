package dev.holdfast.replication.cluster;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * One life of a cluster's coordinator. The first begins with the cluster, and each rebuild begins
 * another. A generation has a range of epochs and of run numbers to itself, so it need not know
 * which ones its predecessors handed out (R4).
 *
 * @param token drawn at random by a rebuild, to tell apart two that chose the same number
 */
public record Generation(long number, long token) {
  public static final Generation FIRST = new Generation(0, 0);

  /** A shard with a takeover every second would use up this many epochs in thirty years. */
  private static final long RANGE = 1_000_000_000;

  /** Rebuilds of 0.1.0 drew 63 bits, so only one in eight million has a token below this. */
  private static final long TOKENS = 1L << 40;

  /** Returns a generation for a rebuild to ask for. */
  public static Generation drawn(long number, long random) {
    return new Generation(number, Math.floorMod(random, TOKENS));
  }

  /** Returns this if it began a timeline, as no rebuild of 0.1.0 did, and otherwise the first. */
  public Generation forTimelines() {
    return token < TOKENS ? this : FIRST;
  }

  /** The number of the generation that handed out an epoch or a run number. */
  public static long numberOf(long epochOrRun) {
    return epochOrRun / RANGE;
  }

  /** The {@link #floor} of the generation that handed out an epoch. */
  public static long floorOf(long epoch) {
    return numberOf(epoch) * RANGE;
  }

  /** Every epoch and run number of this generation's nodes is above this. */
  public long floor() {
    return number * RANGE;
  }

  /** R3: whether a disk that has promised {@code promised} may promise or join this generation. */
  public boolean mayFollow(Generation promised) {
    return number > promised.number || equals(promised);
  }

  /** Tells an operator why a disk that belongs to a later generation cannot join this one. */
  public String whyReplacedBy(long later) {
    return "the coordinator holds generation %d of the cluster, but a rebuild has bound this disk to generation %d: use the rebuilt coordinator, or run holdfast rebuild-coordinator on an empty one"
        .formatted(number, later);
  }

  /** A name for this generation of a cluster, which keeps its records and its links apart (R4). */
  public String nameIn(String clusterId) {
    return equals(FIRST) ? clusterId : "%s-%d-%x".formatted(clusterId, number, token);
  }

  public static Generation read(Decoder in) {
    return new Generation(in.number(), in.number());
  }

  public void write(Encoder out) {
    out.number(number).number(token);
  }
}
