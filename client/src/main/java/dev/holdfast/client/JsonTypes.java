package dev.holdfast.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.Charset;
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
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.module.SimpleModule;

/**
 * The JDK's types that come back from JSON as they were. Any other is refused, since Jackson would
 * drop a part of it, such as a pattern's flags. An author's own serializer takes the place of
 * Jackson's before this is asked.
 *
 * <p>The Java client may depend on no other module, so it has a copy. Its tests try both.
 */
final class JsonTypes {
  /** Beside primitives, enums, arrays, collections and maps. */
  static final Set<Class<?>> EXACT =
      Set.of(
          String.class,
          StringBuilder.class,
          Character.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          AtomicBoolean.class,
          AtomicInteger.class,
          AtomicLong.class,
          Optional.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          Map.Entry.class,
          UUID.class,
          URI.class,
          Currency.class,
          Locale.class,
          Charset.class,
          Date.class,
          Instant.class,
          Duration.class,
          Period.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetTime.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          Year.class,
          YearMonth.class,
          MonthDay.class,
          ZoneId.class,
          ZoneOffset.class);

  /** Those whose values are of the JDK's hidden subclasses. */
  private static final List<Class<?>> ABSTRACT =
      List.of(Map.Entry.class, Charset.class, ZoneId.class);

  /** These declare no form, and are read as the JSON's own texts, numbers, lists and maps. */
  private static final Set<Class<?>> UNTYPED =
      Set.of(Object.class, Number.class, CharSequence.class, Void.class);

  /** Jackson would swallow an {@link IllegalArgumentException} while it prepares a reader. */
  static final class Refused extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Refused(Class<?> type) {
      super(
          "%s would not come back from JSON as it was. Use %s, or give the property a form with @JsonSerialize and @JsonDeserialize"
              .formatted(
                  type.getName(),
                  isOldTime(type)
                      ? "a type of java.time, such as Instant"
                      : "a String, a List or a record"));
    }
  }

  private JsonTypes() {}

  static SimpleModule module() {
    return new SimpleModule("types")
        .setSerializerModifier(new ExactValues())
        .setDeserializerModifier(new Readers());
  }

  static void require(Class<?> type) {
    if (isOfTheJdk(type)
        && !type.isPrimitive()
        && !type.isArray()
        && !Enum.class.isAssignableFrom(type)
        && !EXACT.contains(type)
        && !UNTYPED.contains(type)
        && ABSTRACT.stream().noneMatch(it -> it.isAssignableFrom(type))) {
      throw new Refused(type);
    }
  }

  /** An author's subclass of a date counts, since Jackson writes only the date. */
  static boolean isOfTheJdk(Class<?> type) {
    String module = type.getModule().getName();
    return isOldTime(type)
        || (module != null && (module.startsWith("java.") || module.startsWith("jdk.")));
  }

  private static boolean isOldTime(Class<?> type) {
    return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
  }

  private static final class Readers extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
      require(bean.getBeanClass());
      return usual;
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(
        DeserializationConfig config, JavaType type, KeyDeserializer usual) {
      require(type.getRawClass());
      return usual;
    }
  }
}
