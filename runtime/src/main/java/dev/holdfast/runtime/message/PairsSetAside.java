package dev.holdfast.runtime.message;

import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.KeyFilter;
import dev.holdfast.runtime.state.KeyHash;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The pairs that have open messages which the outbox has set aside, and no longer has in memory. A
 * later message of such a pair cannot name its predecessor, so it must wait until those return.
 *
 * <p>There may be as many pairs as messages, so this is a Bloom filter. A pair that it contains by
 * mistake only waits too, and a new seed for each filter keeps that from happening again and again.
 */
final class PairsSetAside {
  private final RandomGenerator random;
  private KeyHash hash = new KeyHash(0);
  private @Nullable KeyFilter filter;

  PairsSetAside(RandomGenerator random) {
    this.random = random;
  }

  void add(Pair pair) {
    if (filter == null) {
      filter = new KeyFilter();
      hash = new KeyHash(random.nextLong());
    }
    long pairHash = hashOf(pair);
    if (!filter.mayHave(pairHash)) {
      filter.add(pairHash);
    }
  }

  boolean mayContain(Pair pair) {
    return filter != null && filter.mayHave(hashOf(pair));
  }

  void clear() {
    filter = null;
  }

  private long hashOf(Pair pair) {
    var out = new Encoder();
    pair.sender().write(out);
    pair.receiver().write(out);
    return hash.of(out.toBytes());
  }
}
