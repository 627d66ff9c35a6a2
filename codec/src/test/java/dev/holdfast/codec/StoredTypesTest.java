package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random values of each type that may be stored come back as they were. */
class StoredTypesTest {
  private record Nest(Optional<DayOfWeek> day, Map<String, List<Long>> map) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void everyScalarComesBack(Scalar type) {
    for (int i = 0; i < 2000; i++) {
      Object value = any(type);
      assertThat((Object) reread(type.javaClass, value)).isEqualTo(value);
    }
  }

  @Test
  void recordsEnumsOptionalsListsAndMapsComeBackInOrder() {
    for (int i = 0; i < 300; i++) {
      var entries = new LinkedHashMap<String, List<Long>>();
      for (int left = random.nextInt(6); left > 0; left--) {
        entries.put(text(), random.longs(random.nextInt(4)).boxed().toList());
      }
      var day = Optional.of(DayOfWeek.of(random.nextInt(1, 8))).filter(_ -> random.nextBoolean());
      List<Map<String, List<Long>>> maps =
          List.of(
              entries,
              new HashMap<>(entries),
              new TreeMap<>(entries),
              new TreeMap<>(entries).descendingMap(),
              new ConcurrentHashMap<>(entries),
              Map.copyOf(entries),
              Collections.unmodifiableMap(new TreeMap<>(entries)));
      for (var map : maps) {
        Nest read = reread(Nest.class, reread(Nest.class, new Nest(day, map)));
        assertThat(read.day).isEqualTo(day);
        assertThat(List.copyOf(read.map.entrySet())).isEqualTo(List.copyOf(map.entrySet()));
      }
    }
  }

  private Object any(Scalar type) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (type) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) number;
      case LONG -> number;
      case DOUBLE -> Double.longBitsToDouble(Long.reverse(number));
      case STRING -> text();
      case BYTES -> new BigInteger(random.nextInt(2000), random).toByteArray();
      case INTS -> random.ints(random.nextInt(9)).toArray();
      case LONGS -> random.longs(random.nextInt(9)).toArray();
      case INSTANT -> Instant.ofEpochSecond(number >> 9, random.nextInt(1_000_000_000));
      case DURATION -> Duration.ofSeconds(number, random.nextInt(1_000_000_000));
      case ID -> new UUID(number, random.nextLong());
      case DECIMAL -> new BigDecimal(BigInteger.valueOf(number).pow(3), random.nextInt());
    };
  }

  private String text() {
    int[] units = random.ints(random.nextInt(9), 0, 1 << random.nextInt(7, 18)).toArray();
    return new String(units, 0, units.length);
  }

  private static <V> V reread(Class<V> type, Object value) {
    return Codec.of(type).decode(Codec.of(type).encode(type.cast(value), Header.INLINE, 7));
  }
}
