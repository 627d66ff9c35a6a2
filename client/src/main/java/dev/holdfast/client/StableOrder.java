package dev.holdfast.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.PropertyMetadata;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.AnyGetterWriter;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.BeanSerializerBuilder;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.MapSerializer;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Sorts the sets and maps that have no order of their own, so that a value has the same JSON in
 * every process. A node knows a repeat by its bytes, and each JVM shuffles {@code Set.of} anew.
 */
final class StableOrder extends ValueSerializerModifier {
  /** The spliterator of a collection that has none of its own. */
  private static final Class<?> SAYS_NOTHING = Spliterators.spliterator(List.of(), 0).getClass();

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return new Sorting(serializer);
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return new Sorting(serializer);
  }

  /**
   * Jackson shows the serializer of an any-getter's map to no modifier, so its writer is replaced.
   */
  @Override
  public BeanSerializerBuilder updateBuilder(
      SerializationConfig config,
      BeanDescription.Supplier description,
      BeanSerializerBuilder parts) {
    AnnotatedMember getter = description.get().findAnyGetter();
    if (getter != null
        && getter.getType().isTypeOrSubTypeOf(Map.class)
        && config.getAnnotationIntrospector().findSerializer(config, getter) == null) {
      parts
          .getProperties()
          .replaceAll(it -> it instanceof AnyGetterWriter ? new Extras(it, getter) : it);
    }
    return parts;
  }

  private static Object sorted(Object value) {
    if (NewerJava.isSequenced(value) || value instanceof EnumSet || value instanceof EnumMap) {
      return value;
    } else if (value instanceof Set<?> set) {
      return new LinkedHashSet<>(byJson(set, element -> element));
    } else if (value instanceof Map<?, ?> map) {
      var ordered = new LinkedHashMap<Object, Object>();
      byJson(map.keySet(), key -> Collections.singletonMap(key, 0))
          .forEach(key -> ordered.put(key, map.get(key)));
      return ordered;
    } else if (value instanceof Collection<?> bare && !hasOrder(bare)) {
      return byJson(bare, element -> element);
    }
    return value;
  }

  /** A view or a wrapper shows what lies behind it only through its spliterator. */
  private static boolean hasOrder(Collection<?> bare) {
    Spliterator<?> elements = bare.spliterator();
    if (elements.hasCharacteristics(Spliterator.ORDERED)
        || bare.getClass().getNestHost() == EnumMap.class) {
      return true;
    }
    if (elements.getClass() == SAYS_NOTHING && !elements.hasCharacteristics(Spliterator.DISTINCT)) {
      throw new IllegalArgumentException(
          "a "
              + bare.getClass().getName()
              + " does not say whether its order matters, so a repeat could have other bytes. Copy"
              + " it into a List or a Set");
    }
    return false;
  }

  /** Elements need not be comparable, so they are ordered by the JSON of their {@code form}. */
  private static <T> List<T> byJson(Collection<T> elements, Function<T, Object> form) {
    record Encoded<T>(T element, String json) {}
    if (elements.size() < 2) {
      return elements.stream().toList();
    }
    return elements.stream()
        .map(it -> new Encoded<>(it, Holdfast.JSON.writeValueAsString(form.apply(it))))
        .sorted((one, other) -> one.json().compareTo(other.json()))
        .map(Encoded::element)
        .toList();
  }

  /** Is set up as Jackson sets up its own writer. */
  private static final class Extras extends AnyGetterWriter {
    private final AnnotatedMember getter;

    Extras(BeanPropertyWriter plain, AnnotatedMember getter) {
      super(plain, propertyOf(getter), getter, null);
      this.getter = getter;
    }

    private static BeanProperty propertyOf(AnnotatedMember getter) {
      return new BeanProperty.Std(
          PropertyName.construct(getter.getName()),
          getter.getType().getContentType(),
          null,
          getter,
          PropertyMetadata.STD_OPTIONAL);
    }

    @Override
    public void resolve(SerializationContext context) {
      TypeSerializer types = context.findTypeSerializer(_property.getType());
      var plain =
          MapSerializer.construct(getter.getType(), false, types, null, null, null, null, null);
      _mapSerializer = (MapSerializer) plain.createContextual(context, _property);
    }

    @Override
    public void getAndSerialize(Object bean, JsonGenerator out, SerializationContext context) {
      if (getter.getValue(bean) instanceof Map<?, ?> map) {
        _mapSerializer.serializeWithoutTypeInfo((Map<?, ?>) sorted(map), out, context);
      }
    }
  }

  private static final class Sorting extends DelegatingSerializer {
    Sorting(ValueSerializer<?> plain) {
      super(plain);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> plain) {
      return new Sorting(plain);
    }

    /** Null means no change, which Jackson's own method would take for a serializer. */
    @Override
    public ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      ValueSerializer<?> changed = _delegatee.withFormatOverrides(config, format);
      return changed == null ? this : new Sorting(changed);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      super.serialize(sorted(value), out, context);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializationContext context, TypeSerializer types) {
      super.serializeWithType(sorted(value), out, context, types);
    }
  }
}
