package dev.holdfast.json.rules;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.nio.ByteBuffer;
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
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.BaseStream;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * The JDK's types that come back from JSON as they were. Any other is refused, since Jackson would
 * drop a part of it, such as a pattern's flags. An author's own serializer takes the place of
 * Jackson's before this is asked.
 */
public final class JsonTypes {
  /** These come back as a map's keys too, as enums do. */
  public static final Set<Class<?>> KEYS =
      Set.of(
          String.class,
          StringBuilder.class,
          StringBuffer.class,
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
          byte[].class,
          Class.class,
          UUID.class,
          URI.class,
          URL.class,
          Currency.class,
          Locale.class,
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

  /** These come back only as values, as primitives, arrays, collections and maps do. */
  public static final Set<Class<?>> VALUES =
      Set.of(
          AtomicBoolean.class,
          AtomicInteger.class,
          AtomicLong.class,
          AtomicReference.class,
          Optional.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          Map.Entry.class,
          ByteBuffer.class,
          Charset.class,
          InetAddress.class,
          TimeZone.class,
          java.sql.Date.class,
          QName.class,
          javax.xml.datatype.Duration.class);

  /** Those whose values are of subclasses. */
  private static final List<Class<?>> ABSTRACT =
      List.of(
          Map.Entry.class,
          ByteBuffer.class,
          Charset.class,
          InetAddress.class,
          TimeZone.class,
          ZoneId.class,
          javax.xml.datatype.Duration.class);

  /** These declare no form, and are read as the JSON's own texts, numbers, lists and maps. */
  private static final Set<Class<?>> UNTYPED =
      Set.of(
          Object.class,
          Serializable.class,
          Comparable.class,
          Number.class,
          CharSequence.class,
          Iterable.class,
          Void.class);

  /** Jackson would swallow an {@link IllegalArgumentException} while it prepares a reader. */
  public static final class Refused extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Refused(String causeAndCure) {
      super(causeAndCure);
    }

    Refused(Class<?> type) {
      super(
          "%s would not come back from JSON as it was. Use %s, or give the property a form with %s"
              .formatted(
                  type.getName(),
                  isOldTime(type)
                      ? "a type of java.time, such as Instant"
                      : "a String, a List or a record",
                  isOldTime(type)
                      ? "@JsonFormat(pattern)"
                      : "@JsonSerialize and @JsonDeserialize"));
    }
  }

  private JsonTypes() {}

  public static SimpleModule module() {
    var module = new SimpleModule("types");
    LocaleKeys.addTo(module);
    return module.setSerializerModifier(new ExactValues()).setDeserializerModifier(new Readers());
  }

  /** For a trial of a type that is to be read: also refuses what can only be written. */
  public static SimpleModule readable() {
    return new SimpleModule("readable").setDeserializerModifier(new WrittenOnly());
  }

  static boolean isRefused(BeanDescription.Supplier bean) {
    Class<?> type = listedAs(bean.getBeanClass());
    return isOfTheJdk(type)
        && !bean.getType().isContainerType()
        && !type.isPrimitive()
        && !Enum.class.isAssignableFrom(type)
        && !KEYS.contains(type)
        && !VALUES.contains(type)
        && !UNTYPED.contains(type)
        // These are written as the number or the elements that they hold.
        && !Number.class.isAssignableFrom(type)
        && !BaseStream.class.isAssignableFrom(type)
        && !Iterator.class.isAssignableFrom(type)
        && bean.get().findJsonValueAccessor() == null;
  }

  static boolean isKey(Class<?> type) {
    return KEYS.contains(listedAs(type)) || Enum.class.isAssignableFrom(type);
  }

  static boolean isUntyped(Class<?> type) {
    return UNTYPED.contains(type);
  }

  /** An author's subclass of a date counts, since Jackson writes only the date. */
  static boolean isOfTheJdk(Class<?> type) {
    String module = type.getModule().getName();
    return isOldTime(type)
        || (module != null && (module.startsWith("java.") || module.startsWith("jdk.")));
  }

  /** Returns whether the author has said what of this type is to be kept. */
  static boolean hasPattern(Class<?> type, @Nullable BeanProperty property) {
    JsonFormat form = property == null ? null : property.getAnnotation(JsonFormat.class);
    return isOldTime(type) && form != null && !form.pattern().isEmpty();
  }

  private static Class<?> listedAs(Class<?> type) {
    return ABSTRACT.stream().filter(it -> it.isAssignableFrom(type)).findFirst().orElse(type);
  }

  private static boolean isOldTime(Class<?> type) {
    return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
  }

  private static final class Readers extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
      return isRefused(bean) ? new Unlisted(usual, bean.getBeanClass()) : usual;
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(
        DeserializationConfig config, JavaType type, KeyDeserializer usual) {
      Class<?> raw = type.getRawClass();
      if (isOfTheJdk(raw) && !isKey(raw) && !UNTYPED.contains(raw)) {
        throw new Refused(raw);
      }
      if (raw == Float.class) {
        return new ExactFloat(usual);
      }
      return raw == YearMonth.class ? new FarMonth(usual) : usual;
    }
  }

  /** Jackson reads such a key as a double first, and so may round it twice. */
  private static final class ExactFloat extends KeyDeserializer {
    private final KeyDeserializer usual;

    ExactFloat(KeyDeserializer usual) {
      this.usual = usual;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      usual.deserializeKey(text, context); // It refuses what is no number.
      return Float.valueOf(text);
    }
  }

  /** A month after the year 9999 is written without the sign that Jackson asks of such a key. */
  private static final class FarMonth extends KeyDeserializer {
    private final KeyDeserializer usual;

    FarMonth(KeyDeserializer usual) {
      this.usual = usual;
    }

    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      return usual.deserializeKey(
          text.indexOf('-') > 4 && text.charAt(0) != '+' ? "+" + text : text, context);
    }
  }

  /** Waits to see its property, which may have a pattern or be left out of the JSON. */
  static final class Unlisted extends DelegatingDeserializer {
    private final Class<?> type;

    Unlisted(ValueDeserializer<?> usual, Class<?> type) {
      super(usual);
      this.type = type;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Unlisted(usual, type);
    }

    /** What it holds is of no account, and a refusal should name the type itself. */
    @Override
    public void resolve(DeserializationContext context) {}

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      if (hasPattern(type, property)) {
        return super.createContextual(context, property).getDelegatee();
      }
      if (property != null && isLeftOut(property)) {
        return this;
      }
      throw new Refused(type);
    }

    /** Jackson makes a reader for each of a constructor's parameters, even if it never uses it. */
    private static boolean isLeftOut(BeanProperty property) {
      return property instanceof SettableBeanProperty it && it.isIgnorable();
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      throw new Refused(type);
    }
  }
}
