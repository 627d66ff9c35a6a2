package dev.holdfast.server.metrics;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;
import java.util.stream.IntStream;

/** How many waits fell into each of a {@link WaitHistogram}'s buckets. */
public record Waits(List<Long> counts) {
  public static final Waits NONE = new Waits(List.of());

  public static Waits read(Decoder in) {
    return new Waits(in.list(Decoder::number));
  }

  public void write(Encoder out) {
    out.list(counts, (count, to) -> to.number(count));
  }

  public Waits plus(Waits other) {
    return combine(other, 1);
  }

  public Waits minus(Waits earlier) {
    return combine(earlier, -1);
  }

  /** A bound under which this share of the waits fell; 0 if there were none. */
  public double millisUnder(double share) {
    double wanted = Math.ceil(share * counts.stream().mapToLong(Long::longValue).sum());
    long seen = 0;
    for (int bucket = 0; bucket < counts.size() && wanted > 0; bucket++) {
      seen += counts.get(bucket);
      if (seen >= wanted) {
        return Math.round(WaitHistogram.upperBoundSeconds(bucket) * 1e6) / 1e3;
      }
    }
    return 0;
  }

  private Waits combine(Waits other, int sign) {
    int buckets = Math.max(counts.size(), other.counts.size());
    return new Waits(
        IntStream.range(0, buckets).mapToObj(i -> at(i) + sign * other.at(i)).toList());
  }

  private long at(int bucket) {
    return bucket < counts.size() ? counts.get(bucket) : 0;
  }
}
