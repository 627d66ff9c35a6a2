package dev.holdfast.json.rules;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.json.JsonMapper;

/**
 * JSON has no comparators, so a reader sorts anew whatever is declared as sorted. What is declared
 * as a list, or as a sequenced set or map, keeps the order in which it was written.
 */
final class SortedProperties {
  private SortedProperties() {}

  /** Returns the written properties that are declared to hold something sorted, or a queue. */
  static List<AnnotatedMember> of(BeanDescription bean) {
    AnnotatedMember whole = bean.findJsonValueAccessor();
    List<AnnotatedMember> sorted =
        (whole != null
                ? Stream.of(whole)
                : bean.findProperties().stream().map(BeanPropertyDefinition::getAccessor))
            .filter(it -> it != null && mayBeSorted(it.getType()))
            .toList();
    sorted.forEach(it -> it.fixAccess(true));
    return sorted;
  }

  /** A constructor or a deserializer may give the comparator back, which only a trial shows. */
  static void requireOrderKept(Object bean, List<AnnotatedMember> properties, JsonMapper plain) {
    for (AnnotatedMember property : properties) {
      if (hasOwnOrder(property.getValue(bean), property.getType())
          && !regainsOrder(bean, property, plain)) {
        throw new IllegalStateException(
            property.getFullName()
                + " would lose its order in JSON. Declare it as a List, a SequencedSet or a"
                + " SequencedMap, or give it its comparator in the constructor.");
      }
    }
  }

  private static boolean regainsOrder(Object bean, AnnotatedMember property, JsonMapper plain) {
    try {
      Object copy = plain.convertValue(bean, bean.getClass());
      return hasOwnOrder(property.getValue(copy), property.getType())
          && plain
              .valueToTree(property.getValue(copy))
              .toString()
              .equals(plain.valueToTree(property.getValue(bean)).toString());
    } catch (JacksonException ignored) {
      return false;
    }
  }

  private static boolean mayBeSorted(@Nullable JavaType type) {
    return type != null
        && (isSorted(type) || type.hasRawClass(Queue.class) || mayBeSorted(contentOf(type)));
  }

  private static @Nullable JavaType contentOf(JavaType type) {
    return type.isTypeOrSubTypeOf(Map.Entry.class)
        ? type.findSuperType(Map.Entry.class).containedType(1)
        : type.getContentType();
  }

  private static boolean isSorted(JavaType type) {
    return Stream.of(
            SortedSet.class, SortedMap.class, PriorityQueue.class, PriorityBlockingQueue.class)
        .anyMatch(type::isTypeOrSubTypeOf);
  }

  private static boolean hasOwnOrder(@Nullable Object value, JavaType declared) {
    Comparator<?> order = orderOf(value);
    JavaType content = contentOf(declared);
    return (isSorted(declared) && order != null && !order.equals(Comparator.naturalOrder()))
        // It is written in the order of its heap, and would be read as a plain queue.
        || (declared.hasRawClass(Queue.class)
            && (value instanceof PriorityQueue || value instanceof PriorityBlockingQueue))
        || (content != null
            && mayBeSorted(content)
            && contentsOf(value).anyMatch(it -> hasOwnOrder(it, content)));
  }

  private static @Nullable Comparator<?> orderOf(@Nullable Object value) {
    if (value instanceof SortedSet<?> set) {
      return set.comparator();
    }
    if (value instanceof SortedMap<?, ?> map) {
      return map.comparator();
    }
    if (value instanceof PriorityQueue<?> queue) {
      return queue.comparator();
    }
    return value instanceof PriorityBlockingQueue<?> queue ? queue.comparator() : null;
  }

  private static Stream<?> contentsOf(@Nullable Object value) {
    if (value instanceof Map.Entry<?, ?> entry) {
      return Stream.ofNullable(entry.getValue());
    }
    if (value instanceof AtomicReference<?> reference) {
      return Stream.ofNullable(reference.get());
    }
    if (value instanceof Collection<?> all) {
      return all.stream();
    }
    if (value instanceof Map<?, ?> map) {
      return map.values().stream();
    }
    if (value instanceof Optional<?> maybe) {
      return maybe.stream();
    }
    if (value instanceof Object[] array) {
      return Stream.of(array);
    }
    return Stream.empty();
  }
}
