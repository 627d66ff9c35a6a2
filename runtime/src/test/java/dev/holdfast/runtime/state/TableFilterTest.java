package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.port.StoreReader;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TableFilterTest {
  private static final Key PREFIX = Layout.requestKeysOf(1);
  private static final Key NEW_KEY = PREFIX.number(9_000).successor();

  private final TableFilter filter = new TableFilter(new KeyHash(1), PREFIX, PREFIX.end());

  @Test
  void inheritedKeysAreWeighedWhileTheyAreReadAndNothingUnreadIsRuledOut() {
    missAmong(10_000, 1);
    assertThat(filter.weightBytes()).isPositive();
    assertThat(rulesOut(NEW_KEY)).isFalse();
    assertThat(rulesOut(PREFIX.number(7).successor())).isTrue();
    for (int misses = 0; misses < 200; misses += 20) {
      assertThat(LongStream.range(0, 10_000).mapToObj(PREFIX::number)).noneMatch(this::rulesOut);
      missAmong(10_000, 20);
    }

    missAmong(10_000, 1_000);
    assertThat(rulesOut(NEW_KEY)).isTrue();
    assertThat(LongStream.range(0, 10_000).mapToObj(PREFIX::number)).noneMatch(this::rulesOut);
    filter.add(NEW_KEY);
    assertThat(rulesOut(NEW_KEY)).isFalse();
  }

  @Test
  void aFilterWithTooManyInheritedKeysHoldsNothingAndRulesNothingOut() {
    missAmong(Long.MAX_VALUE, 2_000_000);
    filter.add(PREFIX.number(-2));

    assertThat(filter.weightBytes()).isZero();
    assertThat(rulesOut(NEW_KEY)).isFalse();
  }

  private boolean rulesOut(Key key) {
    return filter.rulesOut(key, new KeyHash(1).of(key));
  }

  private void missAmong(long storedKeys, int misses) {
    var shard = new ShardStore(new NumberedKeys(storedKeys), 0);
    var store = new ObjectStore(shard, new byte[0], () -> false);
    for (int i = 0; i < misses; i++) {
      filter.onMiss();
      filter.beforeTurn(store, Runnable::run);
    }
  }

  /** More keys than a test could keep, each made when a scan comes to it. */
  private record NumberedKeys(long count) implements StoreReader {
    private static final byte[] VALUE = {};

    @Override
    public byte @Nullable [] get(int shard, byte[] key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      long next = countBelow(new Key(from));
      long end = countBelow(new Key(to));
      while (next < end && cursor.visit(PREFIX.number(next).bytes(), VALUE)) {
        next++;
      }
    }

    private long countBelow(Key key) {
      long low = 0;
      for (long high = count; low < high; ) {
        long middle = (low + high) >>> 1;
        if (PREFIX.number(middle).isBelow(key)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
