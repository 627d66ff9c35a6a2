package dev.holdfast.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.Decoder;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlainValuesTest {
  record Place(int row) {}

  record Sample(
      long zero,
      String missing,
      Optional<String> none,
      double notANumber,
      byte[] bytes,
      long[] longs,
      Instant at,
      Duration span,
      BigDecimal price,
      Map<Place, Boolean> taken) {}

  @Test
  void everyKindOfValueBecomesJsonWithoutItsClass() {
    var sample =
        new Sample(
            0,
            null,
            Optional.empty(),
            Double.NaN,
            new byte[] {1},
            new long[] {Long.MAX_VALUE},
            Instant.EPOCH,
            Duration.ofSeconds(1),
            new BigDecimal("1.10"),
            Map.of(new Place(3), true));
    var stored = new Decoder(Codec.of(Sample.class).encode(sample));

    assertThat(new String(Json.write(PlainValues.read(Schema.read(stored), stored)), UTF_8))
        .isEqualTo(
            """
            {"zero":0,"missing":null,"none":null,"notANumber":"NaN","bytes":"AQ==",\
            "longs":[9223372036854775807],"at":"1970-01-01T00:00:00Z","span":"PT1S","price":1.10,\
            "taken":[{"key":{"row":3},"value":true}]}\
            """);
  }

  record Hall(List<List<Place>> rows, Map<String, Place> named, Map<Long, Place> numbered) {}

  @Test
  void aLargeValueTakesLittleMoreMemoryThanItsBytesAndHasTheSameJson() {
    var named = new LinkedHashMap<String, Place>();
    IntStream.range(0, 50_000).forEach(it -> named.put("n" + it, new Place(it)));
    List<Place> row = IntStream.range(0, 1_000).mapToObj(Place::new).toList();
    var hall = new Hall(Collections.nCopies(300, row), named, Map.of(7L, new Place(1)));
    byte[] bytes = Codec.of(Hall.class).encode(hall);
    var stored = new Decoder(bytes);
    long before = liveBytes();

    Object plain = PlainValues.read(Schema.read(stored), stored);

    assertThat(liveBytes() - before).isLessThan(bytes.length + (16L << 20));
    String json = new String(Json.write(hall), UTF_8);
    assertThat(Json.write(plain))
        .isEqualTo(
            json.replace("{\"7\":{\"row\":1}}", "[{\"key\":7,\"value\":{\"row\":1}}]")
                .getBytes(UTF_8));
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
