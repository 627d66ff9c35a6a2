package dev.holdfast.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.Year;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A value is read only from the form in which its type is written, in bodies and in answers. */
class JsonCoercionTest {
  enum Status {
    DECLINED,
    PAID
  }

  enum Code {
    OK;

    @JsonValue
    int number() {
      return 200;
    }
  }

  /** What comes before its type is buffered. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
  @JsonSubTypes(@JsonSubTypes.Type(value = Square.class, name = "square"))
  sealed interface Shape {}

  record Square(BigDecimal side, Double area) implements Shape {}

  record Sku(String code) {}

  record Label(@JsonValue String text) {}

  @SuppressWarnings("ArrayRecordComponent")
  record All(
      Status status,
      Code code,
      Instant at,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant epoch,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Duration seconds,
      Optional<Instant> maybe,
      Duration delay,
      LocalDate day,
      OffsetDateTime local,
      Year year,
      Month month,
      UUID id,
      URI link,
      byte[] bytes,
      int[] ints,
      double[] reals,
      Double real,
      Float small,
      Byte tiny,
      Character letter,
      Long count,
      Boolean flag,
      BigDecimal price,
      String text,
      Label label,
      List<Status> list,
      Map<Integer, Map<Integer, Long>> byNumber,
      Map<Status, Long> byStatus,
      Map<Instant, Long> byTime,
      Map<BigDecimal, Long> byPrice,
      TreeMap<BigDecimal, Long> sorted,
      Map<Byte, Long> byByte,
      Map<Double, Long> byRate,
      OptionalDouble rate,
      Number number,
      Object any,
      Shape shape,
      JsonNode tree) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'status':0",
        "'status':'0'",
        "'status':' PAID'",
        "'status':''",
        "'status':'paid'",
        "'status':['PAID']",
        "'list':[1]",
        "'list':'PAID'",
        "'list':''",
        "'code':0",
        "'at':1700000000",
        "'at':1.5",
        "'at':'1700000000'",
        "'at':' '",
        "'epoch':1e100",
        "'seconds':1e30",
        "'seconds':18446744073709551621.0",
        "'maybe':1",
        "'delay':5",
        "'delay':'5'",
        "'day':5",
        "'day':[2020,1,2]",
        "'day':'2020-01-01T23:00:00Z'",
        "'id':''",
        "'id':'AAAAAAAAAAAAAAAAAAAAAA=='",
        "'link':5",
        "'link':true",
        "'bytes':[1,200]",
        "'bytes':'A'",
        "'ints':['1']",
        "'ints':[1.5]",
        "'ints':1",
        "'ints':''",
        "'real':'NaN'",
        "'real':'Infinity'",
        "'real':1e999",
        "'real':'1.5'",
        "'reals':['NaN']",
        "'reals':[1e999]",
        "'reals':'AAAAAAAAAAA='",
        "'small':1e39",
        "'tiny':200",
        "'letter':65",
        "'count':1.0",
        "'count':'1'",
        "'count':'null'",
        "'count':true",
        "'count':9223372036854775808",
        "'flag':1",
        "'flag':'true'",
        "'price':'1'",
        "'price':1e-300000000",
        "'price':1e300000000",
        "'price':0e-300000000",
        "'price':1e-99999999999",
        "'tree':[1e-300000000]",
        "'byPrice':{'1e-300000000':1}",
        "'sorted':{'1.0':1,'1.00':2}",
        "'byByte':{'200':1}",
        "'byRate':{'NaN':1}",
        "'rate':'NaN'",
        "'rate':1e999",
        "'number':'NaN'",
        "'number':1e999",
        "'any':[1e999]",
        "'shape':{'side':1e-300000000,'is':'square'}",
        "'shape':{'area':1e999,'is':'square'}",
        "'text':1",
        "'text':['a']",
        "'label':1",
        "'text':'a','text':'b'",
        "'byNumber':{'1':{},'01':{}}",
        "'byStatus':{'0':1}",
        "'byTime':{'':1}",
        "'byTime':{'2020-01-01T00:00:00Z':1,'2020-01-01T00:00:00.0Z':2}"
      })
  void anyOtherFormIsRefused(String fields) {
    assertThatThrownBy(() -> Json.read(json(fields), All.class))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> Json.readAnswer(json(fields), All.class, Set.of()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'status':'PAID'",
        "'code':200",
        "'at':'2020-01-01T00:00:00Z'",
        "'epoch':1700000000.5",
        "'maybe':'2020-01-01T00:00:00Z'",
        "'delay':'PT5S'",
        "'day':'2020-01-02'",
        "'local':'2020-01-01T00:00:00+02:00'",
        "'month':1",
        "'link':'a/b'",
        "'link':''",
        "'id':'00000000-0000-0000-0000-00000000000a'",
        "'bytes':'Acg='",
        "'bytes':''",
        "'reals':[1.5]",
        "'real':7",
        "'small':1.5",
        "'tiny':-128",
        "'letter':' '",
        "'label':'a'",
        "'price':0.10",
        "'price':1E-1000",
        "'byPrice':{'0.10':1}",
        "'sorted':{'1.0':1,'2':2}",
        "'byByte':{'-128':1}",
        "'seconds':1.5",
        "'rate':1.5",
        "'number':1.5",
        "'any':[1.5,2]",
        "'text':' '",
        "'byNumber':{'1':{'1':1,'2':1},'2':{'1':1}}",
        "'byStatus':{'PAID':1}",
        "'tree':[0.12345678901234567890123]",
        "'at':null",
        "'real':null"
      })
  void aValueInItsOwnFormIsWrittenBackAsItCame(String fields) {
    String expected = fields.replace('\'', '"');

    assertThat(new String(Json.write(Json.read(json(fields), All.class)), UTF_8))
        .contains(expected);
    assertThat(Json.writeForCall(Json.readAnswer(json(fields), All.class, Set.of())))
        .asString(UTF_8)
        .contains(expected);
  }

  @Test
  void aBufferedDecimalKeepsItsDigits() {
    All all = Json.read(json("'shape':{'side':0.10,'area':0.01,'is':'square'}"), All.class);

    assertThat(all.shape()).isEqualTo(new Square(new BigDecimal("0.10"), 0.01));
  }

  @Test
  void blankTextIsNotNull() {
    List<Class<?>> types =
        List.of(
            Long.class,
            Integer.class,
            Short.class,
            Boolean.class,
            BigInteger.class,
            OptionalLong.class,
            OptionalInt.class,
            Year.class,
            Month.class,
            Sku.class,
            List.class);
    for (Class<?> type : types) {
      for (String blank : List.of("\"\"", "\" \"", "\"\\t\"")) {
        assertThatThrownBy(() -> Json.read(blank.getBytes(UTF_8), type), "%s as %s", blank, type)
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
    for (String field : List.of("ints", "year", "month", "status")) {
      assertThatThrownBy(() -> Json.read(json("'" + field + "':' '"), All.class), field)
          .isInstanceOf(IllegalArgumentException.class);
    }
    record Boxes(Long number, Boolean flag, List<Integer> numbers, Currency money, TimeZone zone) {}
    for (String field :
        List.of("'number':' '", "'flag':' '", "'numbers':[' ']", "'money':' '", "'zone':''")) {
      assertThatThrownBy(() -> Json.read(json(field), Boxes.class), field)
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(Json.read("\" \"".getBytes(UTF_8), String.class)).isEqualTo(" ");
    assertThat(Json.read("\" \"".getBytes(UTF_8), Character.class)).isEqualTo(' ');
  }

  @Test
  void aYearIsReadAsItIsWritten() {
    assertThat(Json.read(Json.write(Year.of(2020)), Year.class)).isEqualTo(Year.of(2020));
  }

  @Test
  void aCallRefusesAKeyThatOnlyToStringCouldWrite() {
    for (Object key : List.of(new Sku("x"), List.of(1), Optional.of(1), new int[1])) {
      assertThatThrownBy(() -> Json.writeForCall(Map.of(key, 1)))
          .hasMessageContaining("cannot be the key");
    }
    for (Object key : List.of(new Label("x"), "x", 1, true, Status.PAID, Instant.EPOCH)) {
      assertThat(Json.writeForCall(Map.of(key, 1))).asString(UTF_8).doesNotContain("[");
    }
  }

  record Keyed(Map<UUID, Integer> ids, Map<Date, Integer> days) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'ids':{'123456789-1-1-1-1':1}",
        "'days':{'2021-02-30':1}",
        "'days':{'1700000000':1}"
      })
  void anIdOrADateIsReadAsStrictlyWhenItIsAKey(String fields) {
    assertThatThrownBy(() -> Json.read(json(fields), Keyed.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void andSuchKeysAreReadAsTheyWereWritten() {
    var keyed = new Keyed(Map.of(new UUID(1, 2), 1), Map.of(Date.from(Instant.EPOCH), 2));

    assertThat(Json.read(Json.write(keyed), Keyed.class)).isEqualTo(keyed);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Crate.class, name = "crate"))
  interface Cargo {}

  record Crate(float weight) implements Cargo {}

  @Test
  void aNumberThatOverflowsAFloatIsRefusedEvenBeforeItsTypeIsNamed() {
    assertThat(Json.read(json("'weight':1.5,'kind':'crate'"), Cargo.class))
        .isEqualTo(new Crate(1.5f));
    assertThatThrownBy(() -> Json.read(json("'weight':1e39,'kind':'crate'"), Cargo.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  record Loose(
      Map<Integer, Long> byNumber,
      Map<Double, Long> byRate,
      Map<BigDecimal, Long> byPrice,
      StringBuilder note,
      StringBuffer memo) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'byNumber':{'+1':1}",
        "'byNumber':{'01':1}",
        "'byRate':{'1d':1}",
        "'byRate':{' 1':1}",
        "'byPrice':{'.5':1}",
        "'note':5",
        "'note':true",
        "'memo':5"
      })
  void aLoneKeyThatIsSpeltLooselyAndANumberForAStringBuilderAreRefused(String fields) {
    assertThatThrownBy(() -> Json.read(json(fields), Loose.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void butTheirOwnSpellingsAreRead() {
    String fields =
        "'byNumber':{'-1':1,'0':2},'byRate':{'1.0E-7':1,'1e+21':2},'byPrice':{'1E+3':1},"
            + "'note':'5','memo':''";

    Loose read = Json.read(json(fields), Loose.class);

    assertThat(read.byNumber()).containsOnlyKeys(-1, 0);
    assertThat(read.byRate()).containsOnlyKeys(1e-7, 1e21);
    assertThat(read.byPrice()).containsOnlyKeys(new BigDecimal("1E+3"));
    assertThat(read.note()).hasToString("5");
    assertThat(read.memo()).isEmpty();
  }

  @Test
  void twoProperSpellingsOfOneKeyAreRefused() {
    assertThatThrownBy(() -> Json.read(json("'byRate':{'1':1,'1.0':2}"), Loose.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static byte[] json(String fields) {
    return ("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8);
  }
}
