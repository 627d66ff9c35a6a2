package dev.holdfast.runtime.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A record is a mask of the components that are present, and then those, in order. A component that
 * was added later is absent from an old value's mask, and old code stops reading before it.
 */
final class RecordCodec implements Codec<Object> {
  private final Class<?> type;
  private final Constructor<?> constructor;
  private final List<Component> components = new ArrayList<>();

  /** {@code absent} is the value that is not stored: null, zero, false or empty. */
  private record Component(Method accessor, Codec<Object> codec, @Nullable Object absent) {}

  RecordCodec(Class<?> type) {
    this.type = type;
    RecordComponent[] declared = type.getRecordComponents();
    if (declared.length > Long.SIZE) {
      throw new IllegalArgumentException(type.getName() + " has more than 64 components");
    }
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  void deriveComponents(Codecs codecs) {
    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      Codec<Object> codec = codecs.derive(component.getGenericType());
      components.add(new Component(accessor, codec, absentValue(component.getType())));
    }
  }

  @Override
  public byte[] encode(Object record) {
    @Nullable Object[] values = new Object[components.size()];
    long present = 0;
    for (int i = 0; i < values.length; i++) {
      Component component = components.get(i);
      Object value = valueOf(component, record);
      if (value != null && !value.equals(component.absent)) {
        values[i] = value;
        present |= 1L << i;
      }
    }
    var out = new Encoder().number(present);
    for (int i = 0; i < values.length; i++) {
      Object value = values[i];
      if (value != null) {
        components.get(i).codec.write(value, out);
      }
    }
    return out.toBytes();
  }

  @Override
  public Object decode(byte[] bytes) {
    var in = new Decoder(bytes);
    long present = in.number();
    @Nullable Object[] values = new Object[components.size()];
    for (int i = 0; i < values.length; i++) {
      Component component = components.get(i);
      values[i] = (present >>> i & 1) == 0 ? component.absent : component.codec.read(in);
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make a " + type.getName() + " of a stored value", e);
    }
  }

  /**
   * Within another value a record has a length, so that old code can skip what it does not know.
   */
  @Override
  public void write(Object record, Encoder out) {
    out.bytes(encode(record));
  }

  @Override
  public Object read(Decoder in) {
    return decode(in.bytes());
  }

  private static @Nullable Object valueOf(Component component, Object record) {
    try {
      return component.accessor.invoke(Objects.requireNonNull(record, "null cannot be stored"));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component.accessor, e);
    }
  }

  private static @Nullable Object absentValue(Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return type == Optional.class ? Optional.empty() : null;
  }
}
