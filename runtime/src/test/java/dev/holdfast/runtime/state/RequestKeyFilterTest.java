package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RequestKeyFilterTest {
  private static final ObjectAddress OBJECT = new ObjectAddress("thing", "x");
  private static final Key PREFIX = Layout.REQUEST_KEYS.number(1);
  private static final Key NEW_KEY = PREFIX.number(-1);

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  @Test
  void inheritedKeysAreWeighedWhileTheyAreReadAndNothingIsRuledOutUntilAllAre() {
    RequestKeyFilter filter = inheriting(10_000);

    tasks.remove().run();
    assertThat(filter.weightBytes()).isPositive();
    assertThat(filter.rulesOut(NEW_KEY)).isFalse();

    readAll();
    assertThat(filter.rulesOut(NEW_KEY)).isTrue();
    assertThat(LongStream.range(0, 10_000).mapToObj(PREFIX::number)).noneMatch(filter::rulesOut);
    filter.add(NEW_KEY);
    assertThat(filter.rulesOut(NEW_KEY)).isFalse();
  }

  @Test
  void withTooManyInheritedKeysItHoldsNothingAndSaysNothingUntilSomeHaveExpired() {
    RequestKeyFilter filter = inheriting(Long.MAX_VALUE);

    readAll();
    filter.add(PREFIX.number(-2));

    assertThat(filter.weightBytes()).isZero();
    assertThat(filter.rulesOut(NEW_KEY)).isFalse();
    assertThat(filter.isSpent(List.of(PREFIX))).isFalse();
    assertThat(filter.isSpent(List.of(Layout.REQUEST_KEYS.number(2)))).isTrue();
  }

  private RequestKeyFilter inheriting(long keys) {
    var store = new ShardStore(new NumberedKeys(keys), 0).of(OBJECT);
    return new RequestKeyFilter(store, tasks::add, new KeyHash(1), List.of(PREFIX));
  }

  private void readAll() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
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
    public Snapshot snapshot(int shard) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      var start = new Key(from);
      Key stored = Layout.qualify(OBJECT, PREFIX);
      long next = start.equals(stored) ? 0 : Key.readNumber(start.after(stored)) + 1;
      while (next < count && cursor.visit(stored.number(next).bytes(), VALUE)) {
        next++;
      }
    }
  }
}
