package dev.holdfast.runtime.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.UUID;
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
      Locale locale) {}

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
        "'locale':'2021-02-30'"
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
        "'locale':'de'"
      })
  void thatFormIsReadAndWrittenAgain(String field) {
    assertThat(new String(Json.write(read(field)), UTF_8)).contains(field.replace('\'', '"'));
  }

  @Test
  void aNumberIsReadInTheUnitThatIsNamed() {
    assertThat(read("'ttl':3600").ttl()).isEqualTo(Duration.ofHours(1));
    assertThat(read("'millis':1700000000000").millis()).isEqualTo("2023-11-14T22:13:20Z");
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void anIllFormedLocaleIsRefusedAsAKeyOrInPart() {
    assertThat(read("'byLocale':{'2021-02-30':1}").byLocale()).containsKey(Locale.ROOT);
    assertThat(read("'locale':'de-DE junk'").locale()).isEqualTo(Locale.GERMAN);
    assertThat(read("'link':' '").link()).hasToString("");
    abort("known bug: journal/bugs/blank-text-was-read-as-null.md");
  }

  private static Formatted read(String field) {
    return Json.read(("{" + field + "}").replace('\'', '"').getBytes(UTF_8), Formatted.class);
  }
}
