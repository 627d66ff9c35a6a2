package dev.holdfast.client;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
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
 *
 * <p>The Java client may depend on no other module, so it has a copy. Its tests try both.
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
    } catch (JacksonException _) {
      return false;
    }
  }

  private static boolean mayBeSorted(@Nullable JavaType type) {
    return type != null
        && (isSorted(type) || type.hasRawClass(Queue.class) || mayBeSorted(type.getContentType()));
  }

  private static boolean isSorted(JavaType type) {
    return Stream.of(SortedSet.class, SortedMap.class, PriorityQueue.class)
        .anyMatch(type::isTypeOrSubTypeOf);
  }

  private static boolean hasOwnOrder(@Nullable Object value, JavaType declared) {
    Comparator<?> order =
        switch (value) {
          case SortedSet<?> set -> set.comparator();
          case SortedMap<?, ?> map -> map.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          case null, default -> null;
        };
    JavaType content = declared.getContentType();
    return (isSorted(declared) && order != null && !order.equals(Comparator.naturalOrder()))
        // It is written in the order of its heap, and would be read as a plain queue.
        || (declared.hasRawClass(Queue.class) && value instanceof PriorityQueue)
        || (mayBeSorted(content) && contentsOf(value).anyMatch(it -> hasOwnOrder(it, content)));
  }

  private static Stream<?> contentsOf(@Nullable Object value) {
    return switch (value) {
      case Collection<?> all -> all.stream();
      case Map<?, ?> map -> map.values().stream();
      case Optional<?> maybe -> maybe.stream();
      case Object[] array -> Stream.of(array);
      case null, default -> Stream.empty();
    };
  }
}
