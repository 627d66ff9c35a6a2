package dev.holdfast.json.rules;

import dev.holdfast.json.rules.JsonTypes.Unlisted;
import java.util.Set;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.AbstractDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/** Refuses the JDK's types for which Jackson makes a reader that fails at their first value. */
final class WrittenOnly extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> NO_KEYS =
      Set.of(Number.class, Comparable.class, Iterable.class);

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> usual) {
    Class<?> type = bean.getBeanClass();
    boolean isTakenForABean =
        usual instanceof BeanDeserializerBase || usual instanceof AbstractDeserializer;
    return isTakenForABean
            && JsonTypes.isOfTheJdk(type)
            && !JsonTypes.isUntyped(type)
            && bean.get().findJsonValueAccessor() == null
        ? new Unlisted(usual, type)
        : usual;
  }

  /** Jackson has by now put a class in the place of each interface that it knows. */
  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> usual) {
    return type.isInterface()
            && JsonTypes.isOfTheJdk(type.getRawClass())
            && type.getTypeHandler() == null
        ? new Unlisted(usual, type.getRawClass())
        : usual;
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> usual) {
    JavaType key = type.getKeyType();
    return NO_KEYS.contains(key.getRawClass()) && key.getValueHandler() == null
        ? new Unlisted(usual, key.getRawClass())
        : usual;
  }
}
