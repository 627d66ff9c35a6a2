package dev.holdfast.server.store.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBufferTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] FIRST = {};
  private static final byte[] PAST_ALL = {-1, -1, -1, -1, -1, -1, -1, -1};

  private final ChangeSorter sorter = new ChangeSorter();
  private final PrefixFilter changed = new PrefixFilter(100);

  /** Many small applies reach the higher tiers, and a large one is cut into several runs. */
  @ParameterizedTest
  @CsvSource({"1, 700, 6, 30", "2, 150, 200, 300", "3, 80, 1500, 100000", "4, 3, 90000, 100000"})
  void randomAppliesOverOlderRowsReadAsASortedMapDoes(
      long seed, int applies, int changesMax, int changesPerRange) {
    var random = new Random(seed);
    var older = new Model();
    IntStream.range(0, 300).forEach(_ -> older.put(randomKey(random), randomValue(random)));
    var model = older.copy();
    WriteBuffer buffer = WriteBuffer.EMPTY;

    for (int apply = 0; apply < applies; apply++) {
      var entries = new ArrayList<byte[]>();
      for (int i = 0; i < 2; i++) {
        entries.add(randomChanges(random, random.nextInt(changesMax), changesPerRange));
        Changes.read(entries.getLast(), model);
      }
      buffer = sorter.apply(buffer, entries, changed);

      for (int i = 0; i < 20; i++) {
        byte[] key = randomKey(random);
        byte[] value = buffer.get(key);
        assertThat(value == WriteBuffer.UNKNOWN ? older.rows.get(key) : value)
            .isEqualTo(model.rows.get(key));
      }
      byte[] from = randomKey(random);
      byte[] to = random.nextBoolean() ? PAST_ALL : randomKey(random);
      assertThat(scan(buffer, older, from, to)).isEqualTo(model.between(from, to));
    }

    assertThat(scan(buffer, older, FIRST, PAST_ALL)).isEqualTo(model.between(FIRST, PAST_ALL));
    drain(buffer, older);
    assertThat(older.between(FIRST, PAST_ALL)).isEqualTo(model.between(FIRST, PAST_ALL));
  }

  @Test
  void rowsThatAreRewrittenTakeNoMoreRoom() {
    WriteBuffer buffer = WriteBuffer.EMPTY;
    byte[] entry = new Changes().put(new byte[] {1}, new byte[1000]).toBytes();

    for (int apply = 0; apply < 10_000; apply++) {
      buffer = sorter.apply(buffer, List.of(entry), changed);
    }

    assertThat(buffer.bytes()).isLessThan(50_000);
  }

  @Test
  void deletingRangesTakesNoRoomHoweverManyKeysTheyHold() {
    var rows = new Changes();
    IntStream.range(0, 2_000).forEach(i -> rows.put(longKey(i), new byte[] {1}));
    WriteBuffer before = sorter.apply(WriteBuffer.EMPTY, List.of(rows.toBytes()), changed);
    var ranges = new Changes();
    IntStream.range(0, 200).forEach(_ -> ranges.deleteRange(FIRST, PAST_ALL));

    WriteBuffer after = sorter.apply(before, List.of(ranges.toBytes()), changed);

    assertThat(after.get(longKey(7))).isNull();
    assertThat(after.bytes()).isLessThanOrEqualTo(before.bytes());
  }

  @Test
  void aLongLabelIsNotStoredWithEveryRow() {
    var changes = new Changes().section(new byte[1000]);
    for (int row = 0; row < 50_000; row++) {
      changes.delete(ByteBuffer.allocate(4).putInt(row).array());
    }

    WriteBuffer buffer = sorter.apply(WriteBuffer.EMPTY, List.of(changes.toBytes()), changed);

    assertThat(buffer.bytes()).isLessThan(50_000 * 100);
  }

  private static List<String> scan(WriteBuffer buffer, Model older, byte[] from, byte[] to) {
    var seen = new ArrayList<String>();
    MergedScan scan = buffer.scan(from, to, (key, value) -> seen.add(describe(key, value)));
    scan.keyAhead(3);
    older.range(from, to).forEach(scan::visit);
    scan.finishBelow(null);
    return seen;
  }

  private static void drain(WriteBuffer buffer, Model target) {
    buffer.deletedRanges().forEach(range -> target.deleteRange(range.from(), range.to()));
    for (MergingCursor rows = buffer.rows(); rows.next(); ) {
      byte[] value = rows.row().value();
      if (value == null) {
        target.delete(rows.row().key());
      } else {
        target.put(rows.row().key(), value);
      }
    }
  }

  private static byte[] randomChanges(Random random, int count, int changesPerRange) {
    var changes = new Changes();
    for (int i = 0; i < count; i++) {
      if (random.nextInt(changesPerRange) == 0) {
        changes.deleteRange(randomKey(random), randomKey(random));
      } else if (random.nextInt(4) == 0) {
        changes.delete(randomKey(random));
      } else {
        changes.put(randomKey(random), randomValue(random));
      }
    }
    return changes.toBytes();
  }

  /** Keys that often collide or are each other's prefixes, some with a long stretch in common. */
  private static byte[] randomKey(Random random) {
    byte[] alphabet = {0, 127, -128, -1};
    var key = ByteBuffer.allocate(256).put(new byte[random.nextInt(4) == 0 ? 150 : 0]);
    for (int length = random.nextInt(7); length > 0; length--) {
      key.put(alphabet[random.nextInt(alphabet.length)]);
    }
    return Arrays.copyOf(key.array(), key.position());
  }

  private static byte[] longKey(int number) {
    return ByteBuffer.allocate(1_000).putInt(number).array();
  }

  private static byte[] randomValue(Random random) {
    var value = new byte[random.nextInt(2000) == 0 ? 150_000 : random.nextInt(40)];
    random.nextBytes(value);
    return value;
  }

  private static String describe(byte[] key, byte[] value) {
    return HEX.formatHex(key) + "=" + Arrays.hashCode(value);
  }

  private static final class Model implements Changes.Visitor {
    final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public void put(byte[] key, byte[] value) {
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      rows.remove(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      range(from, to).clear();
    }

    Map<byte[], byte[]> range(byte[] from, byte[] to) {
      return rows.subMap(from, Arrays.compareUnsigned(from, to) < 0 ? to : from);
    }

    List<String> between(byte[] from, byte[] to) {
      var found = new ArrayList<String>();
      range(from, to).forEach((key, value) -> found.add(describe(key, value)));
      return found;
    }

    Model copy() {
      var copy = new Model();
      copy.rows.putAll(rows);
      return copy;
    }
  }
}
