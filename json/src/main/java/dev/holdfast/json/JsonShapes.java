package dev.holdfast.json;

import dev.holdfast.json.JsonShape.Simple;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that are <em>plain</em>: nothing in them could make Jackson do more than list
 * their components by name. So they have no annotation, interface or getter, and hold only text,
 * whole numbers, flags, bare enums, lists and other plain records.
 */
final class JsonShapes {
  private static final Map<Type, JsonShape> SIMPLE =
      Map.of(
          String.class, Simple.TEXT,
          int.class, Simple.INT,
          Integer.class, Simple.INT,
          long.class, Simple.LONG,
          Long.class, Simple.LONG,
          boolean.class, Simple.FLAG,
          Boolean.class, Simple.FLAG,
          int[].class, Simple.INTS);

  private static final Pattern NAME = Pattern.compile("[a-z][a-zA-Z0-9_]*");
  private static final Pattern LIKE_A_GETTER = Pattern.compile("(get|is|set).*");

  /** The records that enclose the present one. A recursive type needs Jackson's bound on depth. */
  private final Set<Class<?>> enclosing = new HashSet<>();

  private JsonShapes() {}

  /** Returns null unless the type is a plain record. */
  static @Nullable PlainJson ofRecord(Class<?> type) {
    return type.isRecord() ? new JsonShapes().recordOf(type) : null;
  }

  private @Nullable JsonShape of(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      JsonShape each = of(list.getActualTypeArguments()[0]);
      return each == null ? null : new JsonShape.Elements(each);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      return recordOf(record);
    } else if (type instanceof Class<?> constants && constants.isEnum()) {
      return enumOf(constants);
    }
    return SIMPLE.get(type);
  }

  private @Nullable PlainJson recordOf(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    if (components.length == 0
        || components.length > Long.SIZE
        || !isBare(type)
        || hasGetter(type, components)
        || !enclosing.add(type)) {
      return null;
    }
    var fields = new ArrayList<PlainJson.Field>();
    for (RecordComponent component : components) {
      JsonShape shape = of(component.getGenericType());
      if (shape == null || !NAME.matcher(component.getName()).matches()) {
        return null;
      }
      boolean isPrimitive = component.getType().isPrimitive();
      fields.add(PlainJson.Field.of(fields.size(), component.getName(), shape, isPrimitive));
    }
    enclosing.remove(type);
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = type.getDeclaredConstructor(types);
      return canonical.trySetAccessible() ? new PlainJson(canonical, fields) : null;
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " is not a well-formed record", e);
    }
  }

  private static @Nullable JsonShape enumOf(Class<?> type) {
    var byName = new HashMap<String, Object>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), constant);
    }
    boolean isNamedOtherwise =
        byName.values().stream().anyMatch(it -> it.getClass() != type)
            || Stream.of(type.getDeclaredMethods()).anyMatch(it -> it.getName().equals("toString"));
    return isBare(type) && !isNamedOtherwise ? new JsonShape.Constants(byName) : null;
  }

  private static boolean isBare(Class<?> type) {
    var parts = new ArrayList<AnnotatedElement>(List.of(type));
    parts.addAll(List.of(type.getDeclaredFields()));
    parts.addAll(List.of(type.getDeclaredMethods()));
    parts.addAll(type.isRecord() ? List.of(type.getRecordComponents()) : List.of());
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      parts.add(constructor);
      parts.addAll(type.isRecord() ? List.of(constructor.getParameters()) : List.of());
    }
    return type.getInterfaces().length == 0
        && parts.stream().allMatch(it -> it.getDeclaredAnnotations().length == 0);
  }

  /** Jackson sees a public helper as a further component, and any helper as that of its name. */
  private static boolean hasGetter(Class<?> type, RecordComponent[] components) {
    List<String> names = Stream.of(components).map(RecordComponent::getName).toList();
    for (Method method : type.getDeclaredMethods()) {
      String name = method.getName();
      String property = name.replaceFirst("^(get|is|set)", "");
      if (LIKE_A_GETTER.matcher(name).matches()
          && (names.stream().anyMatch(property::equalsIgnoreCase)
              || (Modifier.isPublic(method.getModifiers()) && !names.contains(name)))) {
        return true;
      }
    }
    return false;
  }
}
