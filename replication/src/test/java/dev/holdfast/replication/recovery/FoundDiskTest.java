package dev.holdfast.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.LogPoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoundDiskTest {
  @Test
  void aCopyThatIsOnlyInTheLogIsHeldUnlessItWasDropped() {
    List<byte[]> log =
        Stream.<LogRecord>of(
                new LogRecord.Appended(1, 0, List.of()),
                new LogRecord.Appended(2, 0, List.of()),
                new LogRecord.Dropped(2))
            .map(LogRecord::encode)
            .toList();
    var applied = new TreeMap<>(Map.of(0, new LogPoint(1, 5)));

    assertThat(new FoundDisk(null, applied, log, 0, false).shardsHeld()).containsExactly(0, 1);
  }
}
