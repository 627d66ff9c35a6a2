package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonKey;
import dev.holdfast.json.Json;
import dev.holdfast.json.rules.JsonTypes;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.SequencedSet;
import java.util.SimpleTimeZone;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.namespace.QName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** A value comes back from JSON as it was, or both a node and the client refuse it. */
class JsonTypesTest {
  @SuppressWarnings("ArrayRecordComponent")
  record Listed(
      String text,
      StringBuilder builder,
      Character letter,
      Boolean flag,
      Byte tiny,
      Short small,
      Integer whole,
      Long large,
      Float rough,
      Double fine,
      BigInteger huge,
      BigDecimal decimal,
      AtomicBoolean atomicFlag,
      AtomicInteger atomicWhole,
      AtomicLong atomicLarge,
      Optional<String> maybe,
      OptionalInt maybeWhole,
      OptionalLong maybeLarge,
      OptionalDouble maybeFine,
      Map.Entry<String, Long> entry,
      UUID id,
      URI uri,
      Currency currency,
      Locale locale,
      Charset charset,
      Date date,
      Instant instant,
      Duration duration,
      Period period,
      LocalDate day,
      LocalTime time,
      LocalDateTime local,
      OffsetTime offsetTime,
      OffsetDateTime offsetDay,
      ZonedDateTime fixed,
      ZonedDateTime regional,
      Year year,
      YearMonth month,
      MonthDay birthday,
      ZoneId zone,
      ZoneOffset offset,
      StringBuffer buffer,
      byte[] bytes,
      Class<?> type,
      URL url,
      AtomicReference<String> reference,
      ByteBuffer wrapped,
      InetAddress address,
      TimeZone oldZone,
      java.sql.Date sqlDate,
      QName name,
      javax.xml.datatype.Duration span) {}

  @SuppressWarnings({"ArrayAsKeyOfSetOrMap", "URLEqualsHashCode"})
  record ByEach(
      Map<String, Integer> byString,
      Map<StringBuilder, Integer> byStringBuilder,
      Map<StringBuffer, Integer> byStringBuffer,
      Map<Character, Integer> byCharacter,
      Map<Boolean, Integer> byBoolean,
      Map<Byte, Integer> byByte,
      Map<Short, Integer> byShort,
      Map<Integer, Integer> byInteger,
      Map<Long, Integer> byLong,
      Map<Float, Integer> byFloat,
      Map<Double, Integer> byDouble,
      Map<BigInteger, Integer> byBigInteger,
      Map<BigDecimal, Integer> byBigDecimal,
      Map<byte[], Integer> byBytes,
      Map<Class<?>, Integer> byClass,
      Map<UUID, Integer> byUUID,
      Map<URI, Integer> byURI,
      Map<URL, Integer> byURL,
      Map<Currency, Integer> byCurrency,
      Map<Locale, Integer> byLocale,
      Map<Date, Integer> byDate,
      Map<Instant, Integer> byInstant,
      Map<Duration, Integer> byDuration,
      Map<Period, Integer> byPeriod,
      Map<LocalDate, Integer> byLocalDate,
      Map<LocalTime, Integer> byLocalTime,
      Map<LocalDateTime, Integer> byLocalDateTime,
      Map<OffsetTime, Integer> byOffsetTime,
      Map<OffsetDateTime, Integer> byOffsetDateTime,
      Map<ZonedDateTime, Integer> byZonedDateTime,
      Map<Year, Integer> byYear,
      Map<YearMonth, Integer> byYearMonth,
      Map<MonthDay, Integer> byMonthDay,
      Map<ZoneId, Integer> byZoneId,
      Map<ZoneOffset, Integer> byZoneOffset) {}

  record OfPattern(Pattern value) {}

  record OfCalendar(Calendar value) {}

  record OfTime(List<Time> value) {}

  record OfTimestamp(Optional<Timestamp> value) {}

  record OfPath(Path value) {}

  record OfBits(Map<String, BitSet> value) {}

  record ByFile(Map<File, Integer> value) {}

  private static final List<String> ZONES = ZoneId.getAvailableZoneIds().stream().sorted().toList();
  private static final List<String> LOCALES =
      Locale.availableLocales().map(Locale::toLanguageTag).sorted().toList();
  private static final List<Charset> CHARSETS = List.copyOf(Charset.availableCharsets().values());
  private static final List<String> CURRENCIES =
      Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode).sorted().toList();

  @Test
  void everyListedTypeIsTried() {
    assertThat(
            Stream.of(Listed.class.getRecordComponents()).<Class<?>>map(RecordComponent::getType))
        .hasSameElementsAs(
            Stream.concat(JsonTypes.KEYS.stream(), JsonTypes.VALUES.stream()).toList());
  }

  @Test
  void anyValueOfAListedTypeComesBackAsItWas() throws Exception {
    for (int seed = 0; seed < 3000; seed++) {
      Listed value = draw(new Random(seed));
      Listed twice = atClient(atNode(value, Listed.class), Listed.class);
      for (Listed read :
          List.of(atNode(value, Listed.class), atClient(value, Listed.class), twice)) {
        for (RecordComponent part : Listed.class.getRecordComponents()) {
          assertSame(part.getAccessor().invoke(read), part.getAccessor().invoke(value), seed);
        }
      }
    }
  }

  @Test
  void soDoesAnyKey() throws Exception {
    RecordComponent[] maps = ByEach.class.getRecordComponents();
    List<Class<?>> types =
        Stream.of(maps)
            .<Class<?>>map(
                it -> Holdfast.JSON.constructType(it.getGenericType()).getKeyType().getRawClass())
            .toList();
    assertThat(types).hasSameElementsAs(JsonTypes.KEYS);

    for (int seed = 0; seed < 3000; seed++) {
      Map<Class<?>, Object> drawn = byType(draw(new Random(seed)));
      Object[] parts = types.stream().map(it -> Map.of(drawn.get(it), 1)).toArray();
      var value = (ByEach) ByEach.class.getDeclaredConstructors()[0].newInstance(parts);
      for (ByEach read : List.of(atNode(value, ByEach.class), atClient(value, ByEach.class))) {
        for (int i = 0; i < maps.length; i++) {
          var map = (Map<?, ?>) maps[i].getAccessor().invoke(read);
          assertSame(map.keySet().iterator().next(), drawn.get(types.get(i)), seed);
        }
      }
    }
  }

  @Test
  void theOtherListedTypesAreRefusedAsKeys() throws Exception {
    Map<Class<?>, Object> drawn = byType(draw(new Random(0)));

    JsonTypes.VALUES.forEach(it -> assertNotWritten(Map.of(drawn.get(it), 1), "Use a String"));
  }

  private static Map<Class<?>, Object> byType(Listed value) throws ReflectiveOperationException {
    var parts = new HashMap<Class<?>, Object>();
    for (RecordComponent part : Listed.class.getRecordComponents()) {
      parts.put(part.getType(), part.getAccessor().invoke(value));
    }
    return parts;
  }

  private static void assertSame(Object read, Object value, int seed) {
    boolean hasNoEquals =
        value instanceof Appendable || value.getClass().getName().contains("Atomic");
    assertThat(hasNoEquals ? read.toString() : read)
        .as("%s of seed %d", value.getClass(), seed)
        .isEqualTo(hasNoEquals ? value.toString() : value);
  }

  @Test
  void aValueThatItsTextDoesNotHoldIsRefused() throws IOException {
    assertNotWritten(List.of(Locale.of("a b")), "forLanguageTag");
    assertNotWritten(List.of(new SimpleTimeZone(5, "UTC")), "ZoneId");
    assertNotWritten(
        List.of(InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 1})), "as a String");
  }

  @Test
  void aStreamIsWrittenAsAList() {
    assertThat(Json.write(List.of(Stream.of(1), List.of(2).iterator())))
        .asString(UTF_8)
        .isEqualTo("[[1],[2]]");
  }

  @Test
  void whatIsLeftOutOfTheJsonMayHaveAnyType() {
    @JsonIgnoreProperties("bits")
    record Cached(String name, @JsonIgnore Pattern compiled, BitSet bits) {}

    Json.requireSupported(Cached.class);
    assertThat(atNode(new Cached("a", Pattern.compile("a"), new BitSet()), Cached.class).name)
        .isEqualTo("a");
  }

  @Test
  void aPatternIsAFormForAnOldTime() {
    record Stamped(@JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC") Timestamp at) {}
    var value = new Stamped(new Timestamp(60_000));

    Json.requireSupported(Stamped.class);
    assertThat(atNode(value, Stamped.class)).isEqualTo(value);
    assertThat(atClient(value, Stamped.class)).isEqualTo(value);
  }

  static final class Code {
    private final String text;

    Code(String text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  record Place(int row, int seat) {
    @Override
    public String toString() {
      return row + "/" + seat;
    }
  }

  static final class ToPlace extends KeyDeserializer {
    @Override
    public Place deserializeKey(String text, DeserializationContext context) {
      String[] parts = text.split("/", 2);
      return new Place(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }
  }

  @Test
  void anAuthorsKeyThatComesBackIsSent() {
    record Keyed(
        Map<Code, Integer> byCode,
        @JsonDeserialize(keyUsing = ToPlace.class) Map<Place, Integer> byPlace) {}
    var value = new Keyed(Map.of(new Code("a"), 1), Map.of(new Place(1, 2), 3));

    Json.requireSupported(Keyed.class);

    assertThat(atNode(value, Keyed.class)).hasToString(value.toString());
    assertThat(atClient(value, Keyed.class)).hasToString(value.toString());
  }

  @Test
  void aCompoundKeyIsRefusedAtTheStartUnlessItHasAForm() {
    record Plan(List<Map<Place, Integer>> prices) {}
    record Rows(Map<List<Integer>, Integer> prices) {}
    record Seat(int row, int number) {
      @JsonKey
      String text() {
        return row + "/" + number;
      }
    }
    record Shown(Map<Seat, Integer> prices) {}

    for (Class<?> type : List.of(Plan.class, Rows.class)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Json.requireSupported(type))
          .withMessageContaining("@JsonKey");
    }
    Json.requireSupported(Shown.class);
    var seat = new Seat(1, 2);
    assertThat(Json.write(new Shown(Map.of(seat, 3)))).asString(UTF_8).contains(seat.text());
  }

  @Test
  void aConstructorMayGiveAComparatorBack() {
    record Ranking(SortedSet<Integer> ranks) {
      Ranking {
        ranks = new TreeSet<>(List.copyOf(ranks)).reversed();
      }
    }
    var value = new Ranking(new TreeSet<>(List.of(1, 2, 3)));

    assertThat(atClient(atNode(value, Ranking.class), Ranking.class).ranks)
        .containsExactly(3, 2, 1);
  }

  @Test
  void aHeapIsNotSentAsAPlainQueue() {
    record Waiting(Queue<Integer> line) {}

    assertNotWritten(new Waiting(new PriorityQueue<>(List.of(1, 3, 2))), "would lose its order");
  }

  @Test
  void noHolderOrKindOfHeapHidesAnOrder() {
    record Held(AtomicReference<SortedSet<Integer>> ranks) {}
    record Named(Map.Entry<String, SortedSet<Integer>> ranks) {}
    record Urgent(PriorityBlockingQueue<Integer> line) {}
    record Waiting(Queue<Integer> line) {}
    SortedSet<Integer> ranks = new TreeSet<>(Comparator.reverseOrder());
    ranks.addAll(List.of(1, 2, 3));
    var line = new PriorityBlockingQueue<>(ranks);

    Stream.of(
            new Held(new AtomicReference<>(ranks)),
            new Named(Map.entry("a", ranks)),
            new Urgent(line),
            new Waiting(line))
        .forEach(value -> assertNotWritten(value, "would lose its order"));
  }

  @Test
  void aZoneWhoseOffsetWasChangedIsRefused() {
    TimeZone zone = TimeZone.getTimeZone("Europe/Paris");
    zone.setRawOffset(0);

    assertNotWritten(List.of(zone), "ZoneId");
  }

  static Stream<Record> unlisted() {
    return Stream.of(
        new OfPattern(Pattern.compile("a.b", Pattern.LITERAL)),
        new OfCalendar(GregorianCalendar.from(ZonedDateTime.parse("2026-10-25T00:30+09:00"))),
        new OfTime(List.of(new Time(3_723_456))),
        new OfTimestamp(Optional.of(new Timestamp(1))),
        new OfPath(Path.of("a/b")),
        new OfBits(Map.of("a", BitSet.valueOf(new long[] {5}))),
        new ByFile(Map.of(new File("a"), 1)));
  }

  @ParameterizedTest
  @MethodSource("unlisted")
  void anyOtherTypeIsRefusedWithTheCure(Record value) {
    String cure = "give the property a form";
    byte[] json = {'{', '}'};

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.requireSupported(value.getClass()))
        .withMessageContaining(cure);
    assertNotWritten(value, "would not come back");
    assertThatThrownBy(() -> Json.read(json, value.getClass())).hasMessageContaining(cure);
    assertThatThrownBy(() -> Holdfast.read(json, value.getClass())).hasMessageContaining(cure);
  }

  @Test
  void aTypeThatCanOnlyBeWrittenIsRefusedAtTheStart() {
    record Sum(LongAdder it) {}
    record Host(List<Inet6Address> it) {}
    record Flow(Stream<String> it) {}
    record Line(BlockingQueue<String> it) {}
    record Prices(Map<Number, String> it) {}
    record Formed(
        @JsonDeserialize(as = LinkedBlockingQueue.class) BlockingQueue<String> line,
        @JsonDeserialize(keyAs = Long.class) Map<Number, String> prices,
        @JsonIgnore LongAdder sum,
        Queue<Number> others) {}

    for (Class<?> type : List.of(Sum.class, Host.class, Flow.class, Line.class, Prices.class)) {
      assertThatIllegalArgumentException()
          .as(type.getName())
          .isThrownBy(() -> Json.requireSupported(type))
          .withMessageContaining("give the property a form");
    }
    Json.requireSupported(Formed.class);
  }

  @Test
  void aFloatAsAKeyIsRoundedOnce() {
    record Weights(Map<Float, Integer> counts) {}
    var value = new Weights(Map.of(7.038531e-26f, 1, -1.5f, 2));

    assertThat(atNode(value, Weights.class)).isEqualTo(value);
    assertThat(atClient(value, Weights.class)).isEqualTo(value);
  }

  @Test
  void aTypeThatIsNotDeclaredIsRefusedWhenItIsWritten() {
    record Dated(Date at) {}
    record ByDate(Map<Date, Integer> counts) {}
    var stamp = new Timestamp(1);

    assertNotWritten(new Dated(stamp), "java.sql.Timestamp");
    assertNotWritten(new ByDate(Map.of(stamp, 1)), "java.sql.Timestamp");
    assertNotWritten(Map.of("at", stamp), "java.sql.Timestamp");
  }

  static final class ToText extends StdConverter<Path, String> {
    @Override
    public String convert(Path path) {
      return path.toString();
    }
  }

  static final class ToPath extends StdConverter<String, Path> {
    @Override
    public Path convert(String text) {
      return Path.of(text);
    }
  }

  @Test
  void anAuthorsFormAdmitsAnyType() {
    record Formed(
        @JsonSerialize(converter = ToText.class) @JsonDeserialize(converter = ToPath.class)
            Path path) {}
    var value = new Formed(Path.of("a/b"));

    Json.requireSupported(Formed.class);
    assertThat(atNode(value, Formed.class)).isEqualTo(value);
    assertThat(atClient(value, Formed.class)).isEqualTo(value);
  }

  @Test
  void aComparatorIsRefusedOnlyWhereItsReaderWouldSortAnew() {
    record Sorted(SortedSet<Integer> ranks) {}
    record Nested(List<SortedMap<Integer, Integer>> ranks) {}
    record InOrder(SequencedSet<Integer> ranks) {}
    var ranks = new TreeSet<>(List.of(1, 2, 3));

    assertNotWritten(new Sorted(ranks.reversed()), "SequencedSet");
    assertNotWritten(new Nested(List.of(new TreeMap<>(Map.of(1, 2)).reversed())), "SequencedMap");
    assertThat(atClient(new Sorted(ranks), Sorted.class).ranks).containsExactly(1, 2, 3);
    assertThat(atClient(new InOrder(ranks.reversed()), InOrder.class).ranks)
        .containsExactly(3, 2, 1);
    assertThat(atNode(new InOrder(ranks.reversed()), InOrder.class).ranks).containsExactly(3, 2, 1);
  }

  private static Listed draw(Random random) throws IOException {
    byte[] address = new byte[random.nextBoolean() ? 4 : 16];
    random.nextBytes(address);
    long large = random.nextLong() >> random.nextInt(64);
    int whole = (int) large;
    double fine = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1074, 1023));
    String text =
        random
            .ints(random.nextInt(8), 0, 1 << random.nextInt(7, 21))
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    BigInteger huge = new BigInteger(100, random).multiply(BigInteger.valueOf(large));
    Instant instant =
        Instant.ofEpochSecond(
            random.nextLong() >> random.nextInt(22, 36),
            random.nextBoolean() ? 0 : random.nextInt(1_000_000_000));
    ZonedDateTime time = instant.atZone(ZoneId.of(oneOf(ZONES, random)));
    return new Listed(
        text,
        new StringBuilder(text),
        (char) whole,
        whole > 0,
        (byte) whole,
        (short) whole,
        whole,
        large,
        Math.scalb(random.nextFloat(-1, 1), random.nextInt(-149, 127)),
        fine,
        huge,
        new BigDecimal(huge, random.nextInt(-50, 50)),
        new AtomicBoolean(whole > 0),
        new AtomicInteger(whole),
        new AtomicLong(large),
        Optional.of(text).filter(_ -> whole > 0),
        whole > 0 ? OptionalInt.empty() : OptionalInt.of(whole),
        OptionalLong.of(large),
        OptionalDouble.of(fine),
        Map.entry(text, large),
        new UUID(random.nextLong(), large),
        URI.create("../a%20b?c=" + large),
        Currency.getInstance(oneOf(CURRENCIES, random)),
        Locale.forLanguageTag(oneOf(LOCALES, random)),
        oneOf(CHARSETS, random),
        Date.from(instant),
        instant,
        Duration.ofSeconds(large, time.getNano()),
        Period.of(whole, random.nextInt(), random.nextInt()),
        time.toLocalDate(),
        time.toLocalTime(),
        time.toLocalDateTime(),
        time.toOffsetDateTime().toOffsetTime(),
        time.toOffsetDateTime(),
        time.withFixedOffsetZone(),
        time,
        Year.from(time),
        YearMonth.from(time),
        MonthDay.from(time),
        time.getZone(),
        time.getOffset(),
        new StringBuffer(text),
        huge.toByteArray(),
        oneOf(List.of(String.class, int[].class, Map.Entry.class), random),
        URI.create("file:/a%20b?c=" + large).toURL(),
        new AtomicReference<>(text),
        ByteBuffer.wrap(huge.toByteArray()),
        InetAddress.getByAddress(address),
        TimeZone.getTimeZone(time.getZone()),
        new java.sql.Date(random.nextLong(1L << 44)),
        new QName("urn:" + large, "a" + whole),
        DatatypeFactory.newDefaultInstance().newDuration(large >> 20));
  }

  private static <T> T oneOf(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }

  private static void assertNotWritten(Object value, String words) {
    assertThatThrownBy(() -> Json.write(value)).hasMessageContaining(words);
    assertThatThrownBy(() -> Json.writeForCall(value)).hasMessageContaining(words);
    assertThatThrownBy(() -> Holdfast.JSON.writeValueAsBytes(value)).hasMessageContaining(words);
  }

  private static <V> V atNode(V value, Class<V> type) {
    return Json.read(Holdfast.JSON.writeValueAsBytes(value), type);
  }

  private static <V> V atClient(V value, Class<V> type) {
    return type.cast(Holdfast.read(Json.write(value), type));
  }
}
