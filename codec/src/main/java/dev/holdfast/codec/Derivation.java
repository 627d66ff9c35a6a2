package dev.holdfast.codec;

import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import dev.holdfast.codec.RecordType.Component;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Derives the {@link ValueType} of a Java type from its declaration. */
final class Derivation {
  /** The records met so far, so that one may contain itself. */
  private final Map<Class<?>, RecordType> records = new LinkedHashMap<>();

  private final Function<Type, ValueType> others;
  private boolean metMap;

  /** {@code others} is given each type that has no binary form. */
  Derivation(Function<Type, ValueType> others) {
    this.others = others;
  }

  ValueType derive(Type type) {
    return switch (type) {
      case Class<?> plain when plain.isRecord() -> recordOf(plain);
      case Class<?> plain when plain.isEnum() -> enumOf(plain);
      case Class<?> plain -> scalarOf(plain);
      case ParameterizedType of when of.getRawType() == List.class ->
          new ValueType.ListOf(argument(of, 0));
      case ParameterizedType of when of.getRawType() == Optional.class ->
          new ValueType.OptionalOf(argument(of, 0));
      case ParameterizedType of when of.getRawType() == Map.class -> {
        metMap = true;
        yield new ValueType.MapOf(argument(of, 0), argument(of, 1));
      }
      default -> others.apply(type);
    };
  }

  /** Makes the types derived so far ready to write and read Java values. */
  void compile() {
    records.values().forEach(RecordType::compile);
  }

  /** Returns whether reading the types derived so far runs none of an author's code. */
  boolean isPlainData() {
    // A map finds its keys by their equality, which need not be that of the author's map.
    return !metMap && records.keySet().stream().allMatch(PlainRecords::isPlain);
  }

  boolean hasMaps() {
    return metMap;
  }

  private ValueType argument(ParameterizedType type, int index) {
    return derive(type.getActualTypeArguments()[index]);
  }

  private ValueType scalarOf(Class<?> type) {
    Class<?> boxed = MethodType.methodType(type).wrap().returnType();
    for (Scalar scalar : Scalar.values()) {
      if (scalar.javaClass == boxed) {
        return scalar;
      }
    }
    return others.apply(type);
  }

  private RecordType recordOf(Class<?> type) {
    RecordType record = records.get(type);
    if (record != null) {
      return record;
    }
    if (type.getRecordComponents().length > RecordType.COMPONENTS_MAX) {
      throw new IllegalArgumentException(
          type.getName() + " has more than " + RecordType.COMPONENTS_MAX + " components");
    }
    record = new RecordType(retiredOf(type), RecordClass.of(type));
    RemovedComponents.of(type).forEach(record::retire);
    records.put(type, record);
    for (RecordComponent declared : type.getRecordComponents()) {
      StoredAs storedAs = declared.getAnnotation(StoredAs.class);
      String name = storedAs == null ? declared.getName() : storedAs.value();
      if (record.component(name) != null || record.retired().contains(name)) {
        throw new IllegalArgumentException(type.getName() + " uses the name " + name + " twice");
      }
      ValueType of = derive(declared.getGenericType());
      record.add(new Component(name, of, declared.getType().isPrimitive() && of instanceof Scalar));
    }
    return record;
  }

  private static EnumType enumOf(Class<?> type) {
    List<?> constants = List.of(type.getEnumConstants());
    List<String> names = constants.stream().map(constant -> ((Enum<?>) constant).name()).toList();
    return new EnumType(names, retiredOf(type), constants);
  }

  private static List<String> retiredOf(Class<?> type) {
    Retired retired = type.getAnnotation(Retired.class);
    return retired == null ? List.of() : Arrays.stream(retired.value()).sorted().toList();
  }
}
