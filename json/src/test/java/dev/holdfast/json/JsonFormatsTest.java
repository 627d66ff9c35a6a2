package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An author's format admits the form that it names, and no other. */
class JsonFormatsTest {
  record Formatted(
      @JsonFormat(shape = Shape.STRING) Instant at,
      @JsonFormat(shape = Shape.STRING) Duration delay,
      @JsonFormat(shape = Shape.STRING) UUID id,
      @JsonFormat(shape = Shape.STRING) Currency currency,
      @JsonFormat(pattern = "yyyyMMdd") LocalDate day,
      @JsonFormat(pattern = "yyyy-MM-dd'y'HH:mm") List<LocalDateTime> times,
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mmXXX", timezone = "UTC") Instant moment,
      @JsonFormat(pattern = "MM/yy") YearMonth expiry,
      @JsonFormat(pattern = "yyyy G", locale = "en") Year year,
      @JsonFormat(pattern = "yyyy-MM-dd", timezone = "UTC") Date old,
      @JsonFormat(shape = Shape.ARRAY) LocalDate parts,
      @JsonFormat(shape = Shape.NUMBER) Instant epoch,
      @JsonFormat(pattern = "SECONDS") Duration ttl,
      @JsonFormat(without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) Instant millis,
      @JsonFormat(shape = Shape.SCALAR) Currency scalar,
      @JsonFormat(shape = Shape.STRING) Byte small,
      Map<Locale, Long> byLocale,
      @JsonFormat(pattern = "yyyy-MM-dd", timezone = "UTC") Map<DayOfWeek, Date> byDay,
      @JsonFormat(pattern = "yyyy-MM-dd") Optional<LocalDate> maybe,
      @JsonFormat(pattern = "MILLIS") Duration pause,
      @JsonFormat(shape = Shape.SCALAR) URI link,
      TimeZone zone,
      Locale locale,
      URI plain,
      @JsonFormat(shape = Shape.STRING) Long count,
      @JsonFormat(shape = Shape.STRING) List<Long> counts,
      @JsonFormat(shape = Shape.STRING, radix = 16) Long hex,
      @JsonFormat(shape = Shape.STRING) BigDecimal price,
      @JsonFormat(shape = Shape.STRING) Double ratio,
      @JsonFormat(shape = Shape.STRING) Boolean flag,
      @JsonFormat(shape = Shape.STRING) Character letter,
      Long bare) {}

  record Localised(Locale value, Map<Locale, Integer> keys) {}

  record Primitive(@JsonFormat(shape = Shape.STRING) long id) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'at':1700000000000",
        "'delay':5",
        "'id':' '",
        "'currency':' '",
        "'day':[]",
        "'day':' '",
        "'day':'20230230'",
        "'parts':[]",
        "'epoch':' '",
        "'scalar':' '",
        "'small':200",
        "'millis':1700000000000.0",
        "'pause':1500.0",
        "'epoch':'18446744073709551621.0'",
        "'zone':'Europe/Berln'",
        "'locale':'2021-02-30'",
        "'link':' '",
        "'plain':' '",
        "'bare':'5'",
        "'small':'200'",
        "'count':''",
        "'count':' 5'",
        "'count':'null'",
        "'count':'true'",
        "'count':'5.5'",
        "'count':'9223372036854775808'",
        "'price':'1e-300000000'",
        "'ratio':'NaN'",
        "'ratio':'1e999'",
        "'flag':'1'"
      })
  void anyOtherIsRefused(String field) {
    assertThatIllegalArgumentException().isThrownBy(() -> read(field));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'at':'2023-11-14T22:13:20Z'",
        "'delay':'PT5S'",
        "'currency':'EUR'",
        "'day':'20230228'",
        "'times':['2023-02-28y10:30']",
        "'moment':'2023-02-28T10:30Z'",
        "'expiry':'02/31'",
        "'year':'2023 AD'",
        "'byDay':{'MONDAY':'2023-02-28'}",
        "'maybe':'2023-02-28'",
        "'old':'2023-02-28'",
        "'parts':[2023,2,28]",
        "'zone':'Europe/Berlin'",
        "'zone':'GMT'",
        "'locale':'de'",
        "'plain':''",
        "'small':'-5'",
        "'count':'9223372036854775807'",
        "'counts':['-1',null]",
        "'hex':'10'",
        "'price':'1.50'",
        "'price':'1E+3'",
        "'ratio':'1.0E-9'",
        "'flag':'true'",
        "'letter':'5'"
      })
  void thatFormIsReadAndWrittenAgain(String field) {
    assertThat(new String(Json.write(read(field)), UTF_8)).contains(field.replace('\'', '"'));
  }

  @Test
  void aPrimitiveThatIsWrittenAsTextIsReadEitherWayAndStillRequired() {
    assertThat(Json.read(Json.write(new Primitive(7)), Primitive.class).id()).isEqualTo(7);
    assertThat(Json.read(Json.write(Map.of("id", 7)), Primitive.class).id()).isEqualTo(7);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.read(Json.write(Map.of()), Primitive.class));
  }

  @Test
  void aNumberIsReadInTheUnitThatIsNamed() {
    assertThat(read("'ttl':3600").ttl()).isEqualTo(Duration.ofHours(1));
    assertThat(read("'millis':1700000000000").millis()).isEqualTo("2023-11-14T22:13:20Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2021-02-30",
        "de-DE junk",
        "de junk",
        "de-",
        "de-DE_x",
        " ",
        " de",
        "_",
        "en_US.UTF-8",
        "zh_Hant_TW"
      })
  void anIllFormedLocaleIsRefusedAsAKeyOrInPart(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> read("'locale':'" + text + "'"));
    assertThatIllegalArgumentException().isThrownBy(() -> read("'byLocale':{'" + text + "':1}"));
  }

  @Test
  void everyLocaleThatIsWrittenIsReadAgain() {
    var locales = new ArrayList<>(List.of(Locale.getAvailableLocales()));
    locales.addAll(List.of(Locale.ROOT, Locale.of("", "DE"), Locale.of("en", "US", "WIN")));
    locales.addAll(List.of(Locale.of("ja", "JP", "JP"), Locale.of("no", "NO", "NY")));
    Stream.of("und-Latn", "x-ours", "zh-Hant-TW-u-co-stroke-x-a")
        .map(Locale::forLanguageTag)
        .forEach(locales::add);

    for (Locale locale : locales) {
      var written = new Localised(locale, Map.of(locale, 1));
      Localised read = Json.read(Json.write(written), Localised.class);

      assertThat(read.keys()).isEqualTo(written.keys());
      assertThat(read.value()).isEqualTo(Locale.forLanguageTag(locale.toLanguageTag()));
    }
  }

  @Test
  void soIsOneInJavasForm() {
    assertThat(read("'locale':'en_US'").locale()).isEqualTo(Locale.US);
    assertThat(read("'byLocale':{'iw_IL':1}").byLocale()).containsOnlyKeys(Locale.of("he", "IL"));
  }

  private static Formatted read(String field) {
    return Json.read(("{" + field + "}").replace('\'', '"').getBytes(UTF_8), Formatted.class);
  }
}
