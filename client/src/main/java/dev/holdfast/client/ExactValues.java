package dev.holdfast.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.JDKKeySerializers;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Writes only {@linkplain JsonTypes types that come back as they were}, and refuses what their type
 * does not show: a time's region, a sorted collection's comparator, and a key that its text does
 * not give back.
 *
 * <p>The Java client may depend on no other module, so it has a copy. Its tests try both.
 */
final class ExactValues extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
    if (!bean.getType().isContainerType()) {
      JsonTypes.require(bean.getBeanClass());
    }
    return bean.getBeanClass() == ZonedDateTime.class
            && !config.isEnabled(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        ? new Checked(usual, ExactValues::hasNoFormOfTime, ExactValues::requireNoRegion)
        : usual;
  }

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    return checkedIfSorted(type, usual);
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    return checkedIfSorted(type, usual);
  }

  @Override
  public ValueSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> usual) {
    if (type.hasRawClass(ZonedDateTime.class)) {
      return new Checked(usual, _ -> true, ExactValues::requireNoRegion);
    }
    boolean isExact = type.isFinal() && JsonTypes.EXACT.contains(type.getRawClass());
    if (isExact || !(usual instanceof JDKKeySerializers.Default)) {
      return usual;
    }
    // A shared mapper would keep the classes of every jar that was ever loaded.
    JsonMapper reader = JsonMapper.builder().addModule(WrittenForms.module()).build();
    return new Checked(usual, _ -> true, key -> requireKey(key, reader));
  }

  private static ValueSerializer<?> checkedIfSorted(JavaType type, ValueSerializer<?> usual) {
    // Where it is declared as a mere set or map, its reader does not sort it anew.
    return isSorted(type)
        ? new Checked(
            usual, it -> it != null && holdsSorted(it.getType()), ExactValues::requireNaturalOrder)
        : usual;
  }

  private static boolean isSorted(JavaType type) {
    return Stream.of(SortedSet.class, SortedMap.class, PriorityQueue.class)
        .anyMatch(type::isTypeOrSubTypeOf);
  }

  /** An author's own sorted class is made by its constructor, which gives it its order. */
  private static boolean holdsSorted(JavaType type) {
    return (isSorted(type) && JsonTypes.isOfTheJdk(type.getRawClass()))
        || (type.getContentType() != null && holdsSorted(type.getContentType()));
  }

  private static boolean hasNoFormOfTime(@Nullable BeanProperty property) {
    JsonFormat form = property == null ? null : property.getAnnotation(JsonFormat.class);
    return form == null
        || (form.pattern().isEmpty()
            && !List.of(form.with()).contains(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID));
  }

  private static void requireNoRegion(Object value) {
    if (value instanceof ZonedDateTime time && !(time.getZone() instanceof ZoneOffset)) {
      throw new IllegalStateException(
          "A ZonedDateTime would lose its region in JSON. Use an OffsetDateTime or, unless it is a"
              + " map's key, mark it @JsonFormat(with = WRITE_DATES_WITH_ZONE_ID).");
    }
  }

  private static void requireNaturalOrder(Object sorted) {
    Comparator<?> order =
        switch (sorted) {
          case SortedSet<?> set -> set.comparator();
          case SortedMap<?, ?> map -> map.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          default -> null;
        };
    if (order != null && !order.equals(Comparator.naturalOrder())) {
      throw new IllegalStateException(
          "A sorted collection would lose its comparator in JSON. Declare it as a List, a"
              + " SequencedSet or a SequencedMap, which keep its order.");
    }
  }

  private static void requireKey(Object key, JsonMapper reader) {
    if (JsonTypes.isOfTheJdk(key.getClass())
        && !key.getClass().getName().startsWith(Optional.class.getName())
        && !(key instanceof Map.Entry)) {
      JsonTypes.require(key.getClass());
    } else if (!(key instanceof Enum) && !comesBack(key, reader)) {
      // The message does not show the key, which may be a secret.
      throw new IllegalStateException(
          key.getClass().getName()
              + " is a map's key that would not come back from its toString(). Use a String or a"
              + " list of records, or put @JsonKey on a method that returns its text.");
    }
  }

  private static boolean comesBack(Object key, JsonMapper reader) {
    JavaType type =
        reader.getTypeFactory().constructMapType(Map.class, key.getClass(), Integer.class);
    try {
      return reader.<Map<?, ?>>convertValue(Map.of(key.toString(), 0), type).containsKey(key);
    } catch (JacksonException _) {
      return false;
    }
  }

  /** Checks each value before it is written, in the properties that need it. */
  private static final class Checked extends DelegatingSerializer {
    private final Predicate<@Nullable BeanProperty> isNeededIn;
    private final Consumer<Object> check;

    Checked(
        ValueSerializer<?> usual,
        Predicate<@Nullable BeanProperty> isNeededIn,
        Consumer<Object> check) {
      super(usual);
      this.isNeededIn = isNeededIn;
      this.check = check;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> usual) {
      return new Checked(usual, isNeededIn, check);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> usual = context.handleSecondaryContextualization(_delegatee, property);
      return isNeededIn.test(property) ? newDelegatingInstance(usual) : usual;
    }

    /** Null means no change, which Jackson's own method would take for a serializer. */
    @Override
    public ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      ValueSerializer<?> changed = _delegatee.withFormatOverrides(config, format);
      return changed == null ? this : newDelegatingInstance(changed);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      check.accept(value);
      super.serialize(value, out, context);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializationContext context, TypeSerializer types) {
      check.accept(value);
      super.serializeWithType(value, out, context, types);
    }
  }
}
