package dev.holdfast.runtime.codec;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.holdfast.runtime.codec.RecordType.Component;
import dev.holdfast.runtime.codec.ValueType.JsonOnly;
import dev.holdfast.runtime.codec.ValueType.ListOf;
import dev.holdfast.runtime.codec.ValueType.MapOf;
import dev.holdfast.runtime.codec.ValueType.OptionalOf;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies the rule for change to the values that are kept as JSON: a call and its answer. */
public final class JsonSchema {
  private static final ClassValue<Schema> OF_REQUESTS = cache(true);
  private static final ClassValue<Schema> OF_ANSWERS = cache(false);

  private final boolean mustReadBack;
  private final Derivation derivation = new Derivation(JsonSchema::nameOf, this::deriveOther);

  private JsonSchema(boolean mustReadBack) {
    this.mustReadBack = mustReadBack;
  }

  /**
   * Returns the schema of what a call sends.
   *
   * @throws IllegalArgumentException if its JSON might not read back as the same value
   */
  public static Schema ofRequest(Class<?> type) {
    return OF_REQUESTS.get(type);
  }

  /** Returns the schema of a call's answer, which may be of any class. */
  public static Schema ofAnswer(Class<?> type) {
    return OF_ANSWERS.get(type);
  }

  /**
   * Adds to {@code json} a zero for each primitive component that {@code reader} has gained since
   * {@code stored}. Any other missing number stays an error.
   */
  public static void addGainedComponents(JsonNode json, Schema stored, Schema reader) {
    addGained(json, stored.type(), reader.type());
  }

  private static void addGained(JsonNode json, ValueType stored, ValueType reader) {
    if (stored instanceof RecordType was && reader instanceof RecordType is) {
      if (json instanceof ObjectNode object) {
        is.components().forEach(component -> addGained(object, was, component));
      }
    } else if (stored instanceof OptionalOf was && reader instanceof OptionalOf is) {
      addGained(json, was.element(), is.element());
    } else if (stored instanceof ListOf was && reader instanceof ListOf is) {
      json.forEach(element -> addGained(element, was.element(), is.element()));
    } else if (stored instanceof MapOf was && reader instanceof MapOf is) {
      json.forEach(value -> addGained(value, was.value(), is.value()));
    }
  }

  private static void addGained(ObjectNode json, RecordType stored, Component read) {
    Component known = stored.component(read.name());
    if (known != null) {
      addGained(json.path(read.name()), known.type(), read.type());
    } else if (json.hasNonNull(read.name())) {
      return; // The service sends more than the earlier version asked for.
    } else if (read.primitive() && read.type() == Scalar.BOOLEAN) {
      json.put(read.name(), false);
    } else if (read.primitive() || isOtherPrimitive(read.type())) {
      json.put(read.name(), 0);
    }
  }

  private static boolean isOtherPrimitive(ValueType type) {
    return type instanceof JsonOnly other
        && Set.of("byte", "short", "float", "char").contains(other.className());
  }

  private static String nameOf(RecordComponent component) {
    JsonProperty property = component.getAccessor().getAnnotation(JsonProperty.class);
    return property == null || property.value().isEmpty() ? component.getName() : property.value();
  }

  private Schema derive(Class<?> type) {
    ValueType root = derivation.derive(type);
    if (mustReadBack) {
      derivation.records().stream()
          .flatMap(record -> record.components().stream())
          .forEach(component -> requireTextKeys(component.name(), component.type()));
    }
    return Schema.of(root);
  }

  /** JSON's keys are text, and the text of a record or an array does not read back. */
  private static void requireTextKeys(String component, ValueType type) {
    switch (type) {
      case ListOf list -> requireTextKeys(component, list.element());
      case OptionalOf optional -> requireTextKeys(component, optional.element());
      case MapOf map -> {
        if (!(map.key() instanceof EnumType || map.key() instanceof JsonOnly)
            && !(map.key() instanceof Scalar scalar && !scalar.javaClass.isArray())) {
          throw new IllegalArgumentException(
              "the keys of %s cannot be %s in a call".formatted(component, map.key().describe()));
        }
        requireTextKeys(component, map.value());
      }
      default -> {}
    }
  }

  private ValueType deriveOther(Type type) {
    return switch (type) {
      case Class<?> array when array.isArray() ->
          new ListOf(derivation.derive(array.getComponentType()));
      case ParameterizedType set when set.getRawType() == Set.class ->
          new ListOf(derivation.derive(set.getActualTypeArguments()[0]));
      case Class<?> plain when isJdkValue(plain) -> new JsonOnly(plain.getName());
      default -> {
        if (mustReadBack) {
          throw new IllegalArgumentException(
              type.getTypeName() + " cannot be sent in a call; Calls lists the types that can");
        }
        yield new JsonOnly("another class");
      }
    };
  }

  private static boolean isJdkValue(Class<?> type) {
    return type.isPrimitive()
        || (type.getName().startsWith("java.") && Comparable.class.isAssignableFrom(type));
  }

  private static ClassValue<Schema> cache(boolean mustReadBack) {
    return new ClassValue<>() {
      @Override
      protected Schema computeValue(Class<?> type) {
        return new JsonSchema(mustReadBack).derive(type);
      }
    };
  }
}
