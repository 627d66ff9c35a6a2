package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OverlayTest {
  private static final int BYTES_MAX = 4_000;

  @Test
  void alwaysKnowsWhatTheStoreLacksAndNeverKnowsAnythingStale() {
    var random = new Random(1);
    var overlay = new Overlay(new KeyHash(1));
    var newest = new HashMap<Key, Version>();
    var writtenBy = new HashMap<Key, Integer>();
    int folded = 0;
    int forgotten = 0;
    for (int entry = 1; entry <= 50_000; entry++) {
      Key key = Layout.HEAD.number(random.nextInt(500));
      byte[] value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      var version = new Version(key, random.nextInt(5) == 0 ? null : value);
      var writes = new Writes();
      writes.put(key, version.value());
      overlay.add(writes.toEntry(Integer.MAX_VALUE), writes);
      newest.put(key, version);
      writtenBy.put(key, entry);
      folded = random.nextInt(100) == 0 ? random.nextInt(folded, entry + 1) : folded;
      overlay.foldedThrough(folded);
      overlay.trimTo(BYTES_MAX);

      Key asked = Layout.HEAD.number(random.nextInt(500));
      Version known = overlay.get(asked);
      if (known != null) {
        assertThat(known.value()).isEqualTo(newest.get(asked).value());
      } else if (newest.containsKey(asked)) {
        assertThat(writtenBy.get(asked)).isLessThanOrEqualTo(folded);
        forgotten++;
      }
    }
    assertThat(forgotten).isGreaterThan(1_000);
  }
}
