package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionTableTest {
  @Test
  void keysThatShareAHashKeepTheirOwnNewestValues() {
    var random = new Random(1);
    var table = new VersionTable();
    var newest = new HashMap<Integer, byte[]>();
    for (int i = 0; i < 50_000; i++) {
      int written = random.nextInt(2_000);
      byte[] value = new byte[random.nextInt(100)];
      random.nextBytes(value);
      newest.put(written, random.nextInt(5) == 0 ? null : value);
      table.put(Layout.HEAD.number(written), written / 3, newest.get(written));

      int asked = random.nextInt(2_000);
      Version known = table.get(Layout.HEAD.number(asked), asked / 3);
      assertThat(known != null).isEqualTo(newest.containsKey(asked));
      assertThat(known == null ? null : known.value()).isEqualTo(newest.get(asked));
    }
  }
}
