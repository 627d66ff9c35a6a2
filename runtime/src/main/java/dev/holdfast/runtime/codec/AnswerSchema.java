package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.RecordType.Component;
import dev.holdfast.runtime.codec.ValueType.JsonOnly;
import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.lang.reflect.Parameter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies the rule for change to a call's answer. That is the service's JSON and not a stored
 * value, so it may be of any class. Any thread may use it.
 */
public final class AnswerSchema {
  private static final ClassValue<AnswerSchema> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected AnswerSchema computeValue(Class<?> type) {
          return new AnswerSchema(type);
        }
      };

  private final Derivation derivation = new Derivation(this::deriveOther);
  private final String name;
  private final ValueType type;
  private final Schema schema;

  private AnswerSchema(Class<?> javaClass) {
    name = javaClass.getSimpleName();
    type = derivation.derive(javaClass);
    schema = Schema.of(type);
  }

  /** Returns the schema of the answers of one class. */
  public static AnswerSchema of(Class<?> type) {
    return BY_CLASS.get(type);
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
    var gains = new Gains();
    gains.compare(expected.type(), type);
    return gains.found;
  }

  private ValueType deriveOther(Type other) {
    return switch (other) {
      case Class<?> array when array.isArray() ->
          new ListOf(derivation.derive(array.getComponentType()));
      case ParameterizedType set when set.getRawType() == Set.class ->
          new ListOf(derivation.derive(set.getActualTypeArguments()[0]));
      case Class<?> plain when isJdkValue(plain) -> new JsonOnly(plain.getName());
      default -> new JsonOnly("another class");
    };
  }

  private static boolean isJdkValue(Class<?> type) {
    return type.isPrimitive()
        || (type.getName().startsWith("java.") && Comparable.class.isAssignableFrom(type));
  }

  private static final class Gains {
    final Set<Parameter> found = new HashSet<>();

    /** A record may contain itself. */
    private final Set<List<RecordType>> compared = new HashSet<>();

    void compare(ValueType earlier, ValueType later) {
      if (earlier instanceof RecordType was && later instanceof RecordType is) {
        if (compared.add(List.of(was, is))) {
          compareRecords(was, is);
        }
      } else if (earlier instanceof OptionalOf was && later instanceof OptionalOf is) {
        compare(was.element(), is.element());
      } else if (earlier instanceof ListOf was && later instanceof ListOf is) {
        compare(was.element(), is.element());
      } else if (earlier instanceof MapOf was && later instanceof MapOf is) {
        compare(was.value(), is.value());
      }
    }

    private void compareRecords(RecordType was, RecordType is) {
      for (int i = 0; i < is.components().size(); i++) {
        Component component = is.components().get(i);
        Component known = was.component(component.name());
        if (known == null) {
          found.add(is.javaClass().parameter(i));
        } else {
          compare(known.type(), component.type());
        }
      }
    }
  }
}
