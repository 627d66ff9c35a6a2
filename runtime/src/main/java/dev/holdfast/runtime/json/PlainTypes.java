package dev.holdfast.runtime.json;

import dev.holdfast.runtime.codec.RecordClass;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides which classes are plain, and derives their {@link JsonType}. The plain types are the
 * {@link JsonScalar}s, and lists, arrays, enums and records of plain types. A record or an enum is
 * not plain if it contains itself, or has anything that Jackson might take as an instruction.
 */
final class PlainTypes {
  /** Needs no escapes, and cannot be taken for an enum constant's number. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][\\w.-]*");

  /** Jackson may take an accessor of such a name for the getter of another property. */
  private static final Pattern BEAN_ACCESSOR = Pattern.compile("(get|is)[^a-z].*");

  private static final List<String> NEUTRAL_ANNOTATIONS =
      List.of("dev.holdfast.api.", "org.jspecify.", "java.lang.");

  private final Naming naming;
  private final Set<Class<?>> begun = new HashSet<>();
  private final Map<Class<?>, JsonType> records = new HashMap<>();

  private PlainTypes(Naming naming) {
    this.naming = naming;
  }

  static Optional<JsonType> derive(Class<?> type, Naming naming) {
    try {
      return Optional.of(new PlainTypes(naming).derive(type));
    } catch (RuntimeException _) {
      return Optional.empty(); // It is not plain, or reflection may not look into it.
    }
  }

  private JsonType derive(Type type) {
    return switch (type) {
      case Class<?> record when record.isRecord() -> recordOf(record);
      case Class<?> constants when constants.isEnum() -> enumOf(constants);
      case Class<?> array when array == int[].class -> new JsonType.Ints();
      case Class<?> array when array.isArray() ->
          new JsonType.ArrayOf(array.getComponentType(), derive(array.getComponentType()));
      case Class<?> scalar -> JsonScalar.of(scalar);
      case ParameterizedType of when of.getRawType() == List.class ->
          new JsonType.ListOf(derive(of.getActualTypeArguments()[0]));
      default -> throw new UnusualJson();
    };
  }

  private JsonType recordOf(Class<?> type) {
    JsonType known = records.get(type);
    if (known != null) {
      return known;
    }
    RecordComponent[] components = type.getRecordComponents();
    require(begun.add(type) && components.length <= Long.SIZE && hasNoInstructions(type));
    List<Method> accessors = Stream.of(components).map(RecordComponent::getAccessor).toList();
    require(
        Stream.concat(Stream.of(type.getMethods()), Stream.of(type.getDeclaredMethods()))
            .allMatch(method -> accessors.contains(method) || !mayBeProperty(method)));
    var names = new ArrayList<String>();
    var types = new ArrayList<JsonType>();
    for (RecordComponent component : components) {
      require(!BEAN_ACCESSOR.matcher(component.getName()).matches());
      names.add(naming.of(component));
      types.add(derive(component.getGenericType()));
    }
    var record = JsonRecord.of(RecordClass.of(type), components, requirePlain(names), types);
    records.put(type, record);
    return record;
  }

  private JsonType enumOf(Class<?> type) {
    require(Modifier.isFinal(type.getModifiers()) && hasNoInstructions(type));
    List<Enum<?>> constants = List.of((Enum<?>[]) type.getEnumConstants());
    return new JsonType.EnumOf(
        constants, requirePlain(constants.stream().map(naming::of).toList()));
  }

  private static boolean mayBeProperty(Method method) {
    if (Modifier.isStatic(method.getModifiers()) || method.getDeclaringClass() == Object.class) {
      return false;
    }
    String name = method.getName();
    boolean isGetter = name.startsWith("get") || name.startsWith("is");
    return name.startsWith("set") || (isGetter && Modifier.isPublic(method.getModifiers()));
  }

  /** An interface of a library, such as {@code Iterable}, may select a serializer of its own. */
  private static boolean hasNoInstructions(Class<?> type) {
    var parts = new ArrayList<AnnotatedElement>(List.of(type));
    parts.addAll(List.of(type.getDeclaredFields()));
    for (Executable[] some : List.of(type.getDeclaredMethods(), type.getDeclaredConstructors())) {
      for (Executable executable : some) {
        parts.add(executable);
        parts.addAll(List.of(executable.getParameters()));
      }
    }
    return parts.stream()
            .flatMap(part -> Stream.of(part.getAnnotations()))
            .allMatch(PlainTypes::isNeutral)
        && Arrays.stream(type.getInterfaces())
            .allMatch(parent -> !isOfLibrary(parent) && hasNoInstructions(parent));
  }

  private static boolean isNeutral(Annotation annotation) {
    return NEUTRAL_ANNOTATIONS.stream().anyMatch(annotation.annotationType().getName()::startsWith);
  }

  private static boolean isOfLibrary(Class<?> type) {
    return type.getModule().isNamed() || type.getName().startsWith("tools.jackson.");
  }

  private static List<String> requirePlain(List<String> names) {
    require(names.stream().allMatch(NAME.asMatchPredicate()));
    require(new HashSet<>(names).size() == names.size());
    return names;
  }

  private static void require(boolean isPlain) {
    if (!isPlain) {
      throw new UnusualJson();
    }
  }
}
