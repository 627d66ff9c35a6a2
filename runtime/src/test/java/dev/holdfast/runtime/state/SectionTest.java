package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SectionTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");
  private static final Key MAP = Layout.MAPS.name("m");
  private static final Key LOGGED = Layout.WORK.tag('x');

  private final Section section = new Section(Layout.labelOf(X));
  private final TreeMap<Key, String> stored = new TreeMap<>();

  @Test
  void sectionsLeaveTheStoreAsTheirWritesWouldOneByOne() {
    var random = new Random(1);
    var model = new TreeMap<Key, String>();
    for (int n = 0; n < 2_000; n++) {
      int keys = 1 << random.nextInt(10);
      for (int left = 1 << random.nextInt(10); left > 0; left--) {
        write(random, keyOf(random.nextInt(keys)), model);
      }
      applySeal();
      assertThat(stored).isEqualTo(model);
    }
  }

  @Test
  void aValueThatKeepsChangingItsLengthIsLoggedAtMostTwice() {
    for (int length = 1; length <= 1_000; length++) {
      section.put(MAP.number(1), new byte[length]);
    }

    assertThat(section.seal()).hasSizeLessThan(1_050);
  }

  @Test
  void theBuffersOfALargeBatchAreWeighedAndGoWhenTheCacheShrinks() {
    for (int n = 0; n < 200; n++) {
      section.put(MAP.number(n), new byte[200]);
    }
    var _ = section.seal();
    assertThat(section.scratchBytes()).isGreaterThan(200 * 200);

    section.fitScratchTo(0);
    var _ = section.seal();
    assertThat(section.scratchBytes()).isZero();
  }

  /** A third of the keys are short, a third share a fingerprint, and the rest have no label. */
  private static Key keyOf(int number) {
    return switch (number % 3) {
      case 0 -> MAP.number(number);
      case 1 -> MAP.text("a long beginning " + number + " and a long end");
      default -> Layout.DIRECTORY.number(number);
    };
  }

  private void write(Random random, Key key, SortedMap<Key, String> model) {
    Key whole = Layout.isLabelled(key) ? Layout.qualify(X, key) : key;
    var value = new byte[random.nextInt(50) == 0 ? 600 : 2 + random.nextInt(20) / 19];
    random.nextBytes(value);
    int choice = random.nextInt(200);
    if (choice == 0) {
      section.clear(MAP);
      model.subMap(Layout.qualify(X, MAP), Layout.qualify(X, MAP).end()).clear();
    } else if (choice < 20) {
      Key row = LOGGED.number(choice);
      LoggedRows rows = changes -> row.addTo(changes, value);
      section.log(List.of(rows), row.sizeOfChange(value));
      model.put(Layout.qualify(X, row), HexFormat.of().formatHex(value));
    } else if (choice < 30) {
      section.put(key, null);
      model.remove(whole);
    } else {
      section.put(key, value);
      model.put(whole, HexFormat.of().formatHex(value));
    }
  }

  private void applySeal() {
    Changes.read(
        Objects.requireNonNull(section.seal()),
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            stored.put(new Key(key), HexFormat.of().formatHex(value));
          }

          @Override
          public void delete(byte[] key) {
            stored.remove(new Key(key));
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            stored.subMap(new Key(from), new Key(to)).clear();
          }
        });
  }
}
