package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.codec.ValueType.JsonOnly;
import dev.holdfast.codec.ValueType.ListOf;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Applies the rule for change to a call's answer. That is the service's JSON and not a stored
 * value, so it may also hold sets, arrays, the JDK's classes and untyped JSON. Any thread may use
 * it.
 */
public final class AnswerSchema {
  private static final ClassCache<AnswerSchema> BY_CLASS = new ClassCache<>(AnswerSchema::new);

  private final Derivation derivation = new Derivation(this::deriveOther);
  private final String name;
  private final ValueType type;
  private final Schema schema;

  private AnswerSchema(Class<?> javaClass) {
    name = javaClass.getSimpleName();
    type = derivation.derive(javaClass);
    schema = Schema.of(type);
  }

  /**
   * Returns the schema of the answers of one class.
   *
   * @throws IllegalArgumentException if it holds a class in which a rename would go unnoticed
   */
  public static AnswerSchema of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  static void forgetAll() {
    BY_CLASS.clear();
  }

  /** Returns what is stored with a call, and compared between jars. */
  public Schema schema() {
    return schema;
  }

  /**
   * Returns the components that this version has and the maker of a call had not, as parameters of
   * their records' constructors. The service may leave those out of its answer.
   *
   * @throws SchemaConflictException if this version cannot safely read what the maker expected
   */
  public Set<Parameter> gainedSince(Schema expected) {
    if (expected.equals(schema)) {
      return Set.of();
    }
    schema.requireReadable(expected, name);
    return differencesFrom(expected).gained;
  }

  /**
   * For an answer that could not be read as it was, which the maker of the call might have
   * understood.
   *
   * @throws SchemaConflictException if the maker had a constant that this version does not know
   */
  public void requireConstantsOf(Schema expected) {
    Set<String> unknown = differencesFrom(expected).unknownConstants;
    if (!unknown.isEmpty()) {
      throw new SchemaConflictException(
          "an answer may hold %s, which this jar's %s lacks".formatted(unknown, name));
    }
  }

  /**
   * For an answer that was read. A schema does not say what a component or a constant is called in
   * JSON, so whatever this version passes over or changes may be one that the call's maker had.
   *
   * @param echo is the JSON of the value that was read
   * @throws SchemaConflictException if the answer may hold something that this version lacks
   */
  public void requireAllOf(Schema expected, Supplier<JsonNode> answer, Supplier<JsonNode> echo) {
    if (expected.equals(schema)) {
      return;
    }
    Differences differences = differencesFrom(expected);
    var unknown = new TreeSet<>(differences.unknownComponents);
    unknown.addAll(differences.unknownConstants);
    if (!unknown.isEmpty() && !RoundTrip.keeps(answer.get(), echo.get())) {
      throw new SchemaConflictException(
          "an answer may hold %s, which this jar's %s lacks".formatted(unknown, name));
    }
  }

  private Differences differencesFrom(Schema expected) {
    var differences = new Differences();
    differences.compare(expected.type(), type);
    return differences;
  }

  private ValueType deriveOther(Type other) {
    return switch (other) {
      case Class<?> array when array.isArray() ->
          new ListOf(derivation.derive(array.getComponentType()));
      case ParameterizedType of
          when of.getRawType() == Set.class || of.getRawType() == Collection.class ->
          new ListOf(derivation.derive(of.getActualTypeArguments()[0]));
      case Class<?> plain when isJdkValue(plain) -> new JsonOnly(plain.getName());
      case Class<?> plain when isUntyped(plain) -> new JsonOnly("another class");
      case WildcardType any when any.getLowerBounds().length == 0 ->
          derivation.derive(any.getUpperBounds()[0]);
      default ->
          throw new IllegalArgumentException(
              """
              %s in %s cannot be part of a call's answer, because a rename inside it would go \
              unnoticed. Use a record that has no type parameters, a List, a Set, a Map or a JsonNode\
              """
                  .formatted(other.getTypeName(), name));
    };
  }

  /** Returns whether a class, such as {@code Object} or a raw map, has no names of the author's. */
  private static boolean isUntyped(Class<?> type) {
    return type.getName().startsWith("java.") || JsonNode.class.isAssignableFrom(type);
  }

  private static boolean isJdkValue(Class<?> type) {
    return type.isPrimitive()
        || (type.getName().startsWith("java.") && Comparable.class.isAssignableFrom(type));
  }

  private static final class Differences {
    final Set<Parameter> gained = new HashSet<>();
    final Set<String> unknownConstants = new TreeSet<>();
    final Set<String> unknownComponents = new TreeSet<>();

    void compare(ValueType earlier, ValueType later) {
      new Counterparts(this::compareRecords, this::compareEnums).visit(earlier, later);
    }

    private void compareEnums(EnumType was, EnumType is) {
      was.names().stream()
          .filter(it -> !is.names().contains(it) && !is.retired().contains(it))
          .forEach(unknownConstants::add);
    }

    private void compareRecords(RecordType was, RecordType is) {
      was.components().stream()
          .map(Component::name)
          .filter(it -> is.component(it) == null && !is.hasRetired(it))
          .forEach(unknownComponents::add);
      for (int i = 0; i < is.components().size(); i++) {
        if (was.component(is.components().get(i).name()) == null) {
          gained.add(is.javaClass().parameter(i));
        }
      }
    }
  }
}
