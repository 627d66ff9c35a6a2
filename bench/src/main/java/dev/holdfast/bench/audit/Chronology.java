package dev.holdfast.bench.audit;

import dev.holdfast.bench.record.Fact;
import java.util.Comparator;
import java.util.List;

/**
 * When a show's versions were made, as closely as outsiders can tell. A request that was sent at
 * some time and saw an older version proves that a version came later. An answer that carried a
 * version proves that it came earlier.
 */
final class Chronology {
  /** The versions of all moments in ascending order, and two bounds for each. */
  private final long[] versions;

  private final long[] latestStartUpTo;
  private final long[] earliestEndFrom;

  /** Each moment's own end. */
  private final long[] ends;

  Chronology(List<Fact.Moment> moments) {
    var sorted = moments.stream().sorted(Comparator.comparingLong(Fact.Moment::version)).toList();
    int count = sorted.size();
    versions = sorted.stream().mapToLong(Fact.Moment::version).toArray();
    latestStartUpTo = sorted.stream().mapToLong(Fact.Moment::fromMicros).toArray();
    ends = sorted.stream().mapToLong(Fact.Moment::toMicros).toArray();
    earliestEndFrom = ends.clone();
    for (int i = count - 2; i >= 0; i--)
      earliestEndFrom[i] = Math.min(earliestEndFrom[i], earliestEndFrom[i + 1]);
    for (int i = 1; i < count; i++) {
      latestStartUpTo[i] = Math.max(latestStartUpTo[i], latestStartUpTo[i - 1]);
    }
  }

  /** The version was made after this time. */
  long notBefore(long version) {
    int older = firstAtLeast(versions, version);
    return older == 0 ? 0 : latestStartUpTo[older - 1];
  }

  /** The version was made before this time, which is {@link Long#MAX_VALUE} if nobody saw it. */
  long notAfter(long version) {
    int first = firstAtLeast(versions, version);
    return first == versions.length ? Long.MAX_VALUE : earliestEndFrom[first];
  }

  /** Of the requests sent after a time, when the one that saw the oldest version was answered. */
  long answeredAfter(long sentMicros) {
    return ends[firstAtLeast(latestStartUpTo, sentMicros + 1)];
  }

  private static int firstAtLeast(long[] ascending, long value) {
    int low = 0;
    for (int high = ascending.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ascending[middle] < value) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
