package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record, which is written as a mask of the components that are present, and then those. It may
 * contain itself, so it is made first and given its components afterwards.
 */
final class RecordType implements ValueType {
  static final int COMPONENTS_MAX = Long.SIZE;

  /** Without a bound, one thread could write a value for which another has too little stack. */
  private static final int DEPTH_MAX = 100;

  /**
   * @param primitive whether it is absent when it is zero or false, rather than when it is null
   */
  record Component(String name, ValueType type, boolean primitive) {
    /** Returns the value that is not stored, which is also what an older value has for this. */
    @Nullable Object absent() {
      if (!primitive) {
        return type instanceof OptionalOf ? Optional.empty() : null;
      }
      return switch ((Scalar) type) {
        case BOOLEAN -> false;
        case INT -> 0;
        case LONG -> 0L;
        default -> 0.0;
      };
    }

    String describe() {
      return primitive ? String.valueOf(type).toLowerCase(Locale.ROOT) : type.describe();
    }
  }

  private final List<Component> components = new ArrayList<>();
  private final List<@Nullable Object> absent = new ArrayList<>();
  private List<String> retired;

  /** Null if the values are trees. */
  private final @Nullable RecordClass javaClass;

  /** Null unless this is part of a {@link Codec}, which is what deals in Java values. */
  private @Nullable CompiledRecord compiled;

  private boolean hasOwnAccessors;

  RecordType(List<String> retired, @Nullable RecordClass javaClass) {
    this.retired = retired;
    this.javaClass = javaClass;
  }

  void add(Component component) {
    components.add(component);
    absent.add(component.absent());
  }

  /** Makes it ready for Java values, once it has all its components. */
  void compile() {
    compiled = CompiledRecord.of(this);
    hasOwnAccessors = javaClass().hasOwnAccessors();
  }

  List<Component> components() {
    return components;
  }

  @Nullable Component component(String name) {
    for (Component component : components) {
      if (component.name.equals(name)) {
        return component;
      }
    }
    return null;
  }

  List<String> retired() {
    return retired;
  }

  /** Only for a type that nothing else uses yet. */
  void retire(String name) {
    retired = union(retired, List.of(name));
  }

  /** Retired names are kept in order, so that equal schemas have equal bytes. */
  static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }

  /**
   * Earlier builds let old code carry components along that it lacked, and listed those as retired
   * too. Their values are still there, so they do not count.
   */
  boolean hasRetired(String name) {
    return retired.contains(name) && component(name) == null;
  }

  RecordClass javaClass() {
    return Objects.requireNonNull(javaClass);
  }

  IllegalArgumentException nullOptional(int index) {
    return new IllegalArgumentException(
        "%s of %s is null, and an Optional that is stored may not be"
            .formatted(components.get(index).name, javaClass().binaryName()));
  }

  @Override
  public void write(Object record, Encoder out, int depth) {
    if (depth >= DEPTH_MAX) {
      throw new IllegalArgumentException("stored records may nest only " + DEPTH_MAX + " deep");
    }
    if (hasOwnAccessors && Accessors.areAsked()) {
      Accessors.write(this, record, out, depth);
    } else {
      Objects.requireNonNull(compiled).write(record, out, depth);
    }
  }

  @Override
  public Object read(Decoder in, int depth) {
    requireShallow(depth);
    if (compiled != null) {
      return compiled.read(in, depth);
    }
    long present = in.number();
    @Nullable Object[] values = new Object[components.size()];
    for (int i = 0; i < values.length; i++) {
      if ((present >>> i & 1) != 0) {
        values[i] = components.get(i).type.read(in, depth + 1);
      }
    }
    return new Fields(this, values);
  }

  static void requireShallow(int depth) {
    if (depth >= DEPTH_MAX) {
      throw new MalformedException("stored records nest too deep");
    }
  }

  /** Makes a Java record. It fills the gaps in {@code values}, for components that are absent. */
  Object construct(@Nullable Object[] values) {
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        values[i] = absent.get(i);
      }
    }
    return javaClass().construct(values);
  }

  @Override
  public String describe() {
    return "a record";
  }
}
