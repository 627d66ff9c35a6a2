package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import java.lang.reflect.Array;
import java.net.URI;
import java.time.Duration;
import java.time.Month;
import java.time.Year;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.LogicalType;

/**
 * Accepts a value only in the form in which its type is written. Jackson has no setting against
 * some of its guesses: it takes 5 for five seconds, "NaN" for a number and "" for no UUID at all.
 */
final class StrictScalars extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Pattern NUMBER = Pattern.compile("[-+]?[\\d.]*");
  private static final Pattern OVERLONG_NUMBER = Pattern.compile("\\s*[-+]?\\d{19,}(\\.\\d*)?\\s*");
  private static final int UUID_LENGTH = 36;

  private enum Form {
    ANY_TEXT,
    /** The name of a constant, or the number that its author has given it. */
    CONSTANT,
    TIME,
    /** Whatever a format admits, but Jackson would wrap 1e100 seconds into the year 1970. */
    FORMATTED,
    /** Jackson takes a number with a point for seconds, whatever unit is named. */
    WHOLE_UNITS,
    ID,
    REAL,
    BYTE;

    boolean isAt(JsonParser in) {
      boolean isText = in.hasToken(JsonToken.VALUE_STRING);
      boolean isNumber = in.currentToken().isNumeric();
      return switch (this) {
        case ANY_TEXT -> isText;
        case CONSTANT -> !isText || isUnpadded(in.getString());
        case TIME ->
            isText && isUnpadded(in.getString()) && !NUMBER.matcher(in.getString()).matches();
        case FORMATTED ->
            (!isText || !OVERLONG_NUMBER.matcher(in.getString()).matches())
                && (!isNumber || in.getDecimalValue().toBigInteger().bitLength() < Long.SIZE);
        case WHOLE_UNITS ->
            in.hasToken(JsonToken.VALUE_NUMBER_INT) ? FORMATTED.isAt(in) : TIME.isAt(in);
        case ID -> isText && isUnpadded(in.getString()) && in.getStringLength() == UUID_LENGTH;
        case REAL -> isNumber;
        case BYTE -> isNumber && in.getIntValue() <= Byte.MAX_VALUE;
      };
    }

    private static boolean isUnpadded(String text) {
      return text.equals(text.trim());
    }
  }

  /** Jackson shows its reader of {@link OptionalDouble} to no modifier, so that is replaced. */
  @SuppressWarnings("unchecked")
  static SimpleModule module() {
    ValueDeserializer<?> optional = new Checked(new OptionalDoubleDeserializer(), Form.REAL);
    return new SimpleModule("scalars")
        .setDeserializerModifier(new StrictScalars())
        .addDeserializer(OptionalDouble.class, (ValueDeserializer<OptionalDouble>) optional);
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
    Form form = formOf(bean.getBeanClass(), usual.logicalType());
    return QuotedScalars.around(form == null ? usual : new Checked(usual, form), bean);
  }

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> usual) {
    return new Checked(usual, Form.CONSTANT);
  }

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> usual) {
    if (type.hasRawClass(byte[].class)) {
      return new Checked(usual, Form.ANY_TEXT);
    }
    boolean holdsReals = type.hasRawClass(double[].class) || type.hasRawClass(float[].class);
    return holdsReals ? new Reals(usual) : usual;
  }

  /** Returns null for the types that Jackson's own settings make strict. */
  private static @Nullable Form formOf(Class<?> type, @Nullable LogicalType logical) {
    if (logical == LogicalType.Float || type == Number.class) {
      return Form.REAL;
    } else if (type == byte.class || type == Byte.class) {
      return Form.BYTE;
    } else if (type == StringBuilder.class || type == StringBuffer.class) {
      return Form.ANY_TEXT;
    } else if (type == UUID.class) {
      return Form.ID;
    } else if (logical == LogicalType.DateTime) {
      return type == Year.class || type == Month.class ? null : Form.TIME;
    }
    return logical == LogicalType.OtherScalar ? Form.ANY_TEXT : null;
  }

  private static final class Checked extends DelegatingDeserializer {
    private final Form form;

    Checked(ValueDeserializer<?> usual, Form form) {
      super(usual);
      this.form = form;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Checked(usual, form);
    }

    /** An author who has named a format, such as seconds since 1970, gets that format. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> checked = super.createContextual(context, property);
      JsonFormat format = property == null ? null : property.getAnnotation(JsonFormat.class);
      if (format == null) {
        return checked;
      }
      boolean isText = format.shape() == Shape.STRING || format.shape() == Shape.ANY;
      return switch (form) {
        case TIME -> {
          if (namesAnotherUnitThanSeconds(format)) {
            yield new Checked(checked.getDelegatee(), Form.WHOLE_UNITS);
          }
          if (!isText || namesAUnit(format)) {
            yield new Checked(checked.getDelegatee(), Form.FORMATTED);
          }
          // A pattern may well be all digits.
          yield format.pattern().isEmpty()
              ? checked
              : new Checked(checked.getDelegatee(), Form.ANY_TEXT);
        }
        // No format makes "NaN" a number, and text would get past the bounds on numbers.
        case REAL, FORMATTED, WHOLE_UNITS -> checked;
        case CONSTANT -> isText ? checked : checked.getDelegatee();
        case ANY_TEXT, ID -> isText ? checked : new Checked(checked.getDelegatee(), Form.FORMATTED);
        case BYTE -> new Checked(checked.getDelegatee(), Form.FORMATTED);
      };
    }

    private boolean namesAnotherUnitThanSeconds(JsonFormat format) {
      return (handledType() == Duration.class && !Set.of("", "SECONDS").contains(format.pattern()))
          || List.of(format.without())
              .contains(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS);
    }

    /** A duration's pattern is a unit, and so is the choice between seconds and milliseconds. */
    private boolean namesAUnit(JsonFormat format) {
      return (handledType() == Duration.class && !format.pattern().isEmpty())
          || Stream.of(format.with(), format.without())
              .flatMap(Stream::of)
              .anyMatch(it -> it.name().contains("TIMESTAMPS"));
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      if (!form.isAt(in)) {
        return context.reportInputMismatch(this, "not in the form of its type");
      }
      Object early =
          form == Form.TIME ? EarlyDates.read(in.getString(), handledType(), context) : null;
      Object value = early != null ? early : super.deserialize(in, context);
      return isGuess(value, in) ? context.reportInputMismatch(this, "not a known value") : value;
    }

    /**
     * Blank text would be no value or an empty one, an unknown zone GMT, and an ill-formed tag
     * another locale.
     */
    private boolean isGuess(@Nullable Object value, JsonParser in) {
      return switch (value) {
        case Byte wrapped -> wrapped < 0 && !in.getString().startsWith("-");
        case Float real -> real.isInfinite();
        case null -> form != Form.CONSTANT;
        case TimeZone zone -> zone.getID().equals("GMT") && !in.getString().equals("GMT");
        case Locale locale -> !LocaleText.isWellFormed(in.getString(), locale);
        case URI link -> link.toString().isEmpty() && !in.getString().isEmpty();
        default -> false;
      };
    }
  }

  /** Jackson reads the elements of these arrays itself, so they are checked afterwards. */
  private static final class Reals extends DelegatingDeserializer {
    Reals(ValueDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> usual) {
      return new Reals(usual);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      if (in.hasToken(JsonToken.VALUE_STRING)) {
        return context.reportInputMismatch(this, "not an array");
      }
      Object array = super.deserialize(in, context);
      for (int i = 0; i < Array.getLength(array); i++) {
        if (!Double.isFinite(Array.getDouble(array, i))) {
          return context.reportInputMismatch(this, "not a finite number");
        }
      }
      return array;
    }
  }
}
