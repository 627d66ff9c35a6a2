package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HugePagesTest {
  @Test
  void onlyWholePagesOfTheHeapAndOfOwnMemoryThatIsFilledAreAskedFor() {
    String mappings =
        """
        40000000000-40000400000 rw-s 00000000 00:01 17       /memfd:java_heap (deleted)
        Size:               4096 kB
        Rss:                  16 kB
        7f0000100000-7f0000500000 rwxp 00000000 00:00 0\s
        Rss:                3900 kB
        7f0001000000-7f0001800000 rw-p 00000000 00:00 0\s
        Rss:                  64 kB
        7f0002000000-7f0002400000 rw-s 00000000 fe:00 99     /data/mark
        Rss:                4096 kB
        7f0003000000-7f0003100000 rw-p 00000000 00:00 0\s
        Rss:                1024 kB
        ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0      [vsyscall]
        Rss:                   0 kB
        """;

    assertThat(HugePages.filled(mappings.lines().toList()))
        .containsExactly(
            new HugePages.Range(0x40000000000L, 0x40000400000L, /* isHeap= */ true),
            new HugePages.Range(0x7f0000200000L, 0x7f0000400000L, /* isHeap= */ false));
  }
}
