package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.port.StoreReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InheritedKeysTest {
  private static final Key PREFIX = Layout.requestKeysOf(1);
  private static final KeyHash HASH = new KeyHash(1);
  private static final int PAGES = 40;

  /** A round is the time of one page. Workers finish in any order. */
  @ParameterizedTest
  @CsvSource({"'', 20", "o, 25", "a-long-beginning-that-all-share-, 42"})
  void everyRequestKeyIsReadOnceAndInFewRounds(String beginning, int roundsMax) {
    var random = new SplittableRandom(1);
    var stored = new TreeSet<Key>();
    while (stored.size() < PAGES * 4096) {
      stored.add(PREFIX.text(beginning + HexFormat.of().toHexDigits(random.nextLong())));
    }
    var store = new ObjectStore(new ShardStore(new Keys(stored), 0), new byte[0], () -> false);
    var keys = new InheritedKeys(HASH, PREFIX, PREFIX.end());
    var read = new ArrayList<Long>();

    int rounds = 0;
    for (; !keys.areRead(); rounds++) {
      List<Runnable> tasks = new ArrayList<>();
      for (int miss = 0; miss < 200; miss++) {
        keys.onMiss();
        keys.advance(store, tasks::add, read::add);
      }
      assertThat(tasks).hasSizeLessThanOrEqualTo(4);
      while (!tasks.isEmpty()) {
        tasks.remove(random.nextInt(tasks.size())).run();
      }
    }

    assertThat(read.stream().sorted().toList())
        .isEqualTo(stored.stream().map(HASH::of).sorted().toList());
    assertThat(rounds).isLessThanOrEqualTo(roundsMax);
  }

  private record Keys(NavigableSet<Key> all) implements StoreReader {
    @Override
    public byte @Nullable [] get(int shard, byte[] key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      for (Key key : all.subSet(new Key(from), new Key(to))) {
        if (!cursor.visit(key.bytes(), new byte[0])) {
          return;
        }
      }
    }
  }
}
