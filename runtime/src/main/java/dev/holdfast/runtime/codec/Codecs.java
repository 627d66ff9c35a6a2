package dev.holdfast.runtime.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Derives the codec of a type from its declaration. */
final class Codecs {
  static final ClassValue<Codec<?>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return new Codecs().derive(type);
        }
      };

  private static final Map<Class<?>, Codec<?>> BASIC =
      Map.ofEntries(
          basic(Boolean.class, (v, out) -> out.flag(v), Decoder::flag),
          basic(Integer.class, (v, out) -> signed(out, v), in -> Math.toIntExact(signed(in))),
          basic(Long.class, (v, out) -> signed(out, v), Codecs::signed),
          basic(
              Double.class,
              // Round numbers end in zeros, which a varint drops if they come first.
              (v, out) -> out.number(Long.reverse(Double.doubleToRawLongBits(v))),
              in -> Double.longBitsToDouble(Long.reverse(in.number()))),
          basic(String.class, (v, out) -> out.text(v), Decoder::text),
          basic(byte[].class, (v, out) -> out.bytes(v), Decoder::bytes),
          basic(int[].class, Codecs::writeInts, Codecs::readInts),
          basic(long[].class, Codecs::writeLongs, Codecs::readLongs),
          basic(
              Instant.class,
              (v, out) -> signed(out, v.getEpochSecond()).number(v.getNano()),
              in -> Instant.ofEpochSecond(signed(in), in.number())),
          basic(
              Duration.class,
              (v, out) -> signed(out, v.toSeconds()).number(v.toNanosPart()),
              in -> Duration.ofSeconds(signed(in), in.number())),
          basic(
              UUID.class,
              (v, out) ->
                  out.number(v.getMostSignificantBits()).number(v.getLeastSignificantBits()),
              in -> new UUID(in.number(), in.number())));

  /** The records met so far, so that one may contain itself. */
  private final Map<Class<?>, RecordCodec> records = new HashMap<>();

  private record Pair<V>(BiConsumer<V, Encoder> writer, Function<Decoder, V> reader)
      implements Codec<V> {
    @Override
    public void write(V value, Encoder out) {
      writer.accept(Objects.requireNonNull(value, "only a record's component may be null"), out);
    }

    @Override
    public V read(Decoder in) {
      return reader.apply(in);
    }
  }

  @SuppressWarnings("unchecked") // Each codec is given only values of the type it was derived for.
  Codec<Object> derive(Type type) {
    return (Codec<Object>)
        switch (type) {
          case Class<?> plain when plain.isRecord() -> recordOf(plain);
          case Class<?> plain when plain.isEnum() -> enumOf(plain);
          case Class<?> plain when BASIC.containsKey(boxed(plain)) ->
              Objects.requireNonNull(BASIC.get(boxed(plain)));
          case ParameterizedType of when of.getRawType() == List.class -> listOf(argument(of, 0));
          case ParameterizedType of when of.getRawType() == Optional.class ->
              optionalOf(argument(of, 0));
          case ParameterizedType of when of.getRawType() == Map.class ->
              mapOf(argument(of, 0), argument(of, 1));
          default ->
              throw new IllegalArgumentException(
                  type.getTypeName() + " cannot be stored; Context lists the types that can");
        };
  }

  private Codec<Object> argument(ParameterizedType type, int index) {
    return derive(type.getActualTypeArguments()[index]);
  }

  private RecordCodec recordOf(Class<?> type) {
    RecordCodec codec = records.get(type);
    if (codec == null) {
      codec = new RecordCodec(type);
      records.put(type, codec);
      codec.deriveComponents(this);
    }
    return codec;
  }

  private static Codec<Enum<?>> enumOf(Class<?> type) {
    var byName = new HashMap<String, Enum<?>>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), (Enum<?>) constant);
    }
    return new Pair<>(
        (value, out) -> out.text(value.name()),
        in -> {
          String name = in.text();
          Enum<?> constant = byName.get(name);
          if (constant == null) {
            throw new MalformedException(type.getName() + " has no constant " + name);
          }
          return constant;
        });
  }

  private static Codec<List<Object>> listOf(Codec<Object> element) {
    return new Pair<>(
        (list, out) -> out.list(list, element::write),
        in -> Collections.unmodifiableList(in.list(element::read)));
  }

  private static Codec<Optional<Object>> optionalOf(Codec<Object> element) {
    return new Pair<>(
        (optional, out) -> out.list(optional.stream().toList(), element::write),
        in -> in.list(element::read).stream().findFirst());
  }

  private static Codec<Map<Object, Object>> mapOf(Codec<Object> keys, Codec<Object> values) {
    return new Pair<>(
        (map, out) -> {
          out.number(map.size());
          map.forEach((key, value) -> {
            keys.write(key, out);
            values.write(value, out);
          });
        },
        in -> {
          var map = new LinkedHashMap<Object, Object>();
          for (int left = in.count(); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static <V> Map.Entry<Class<?>, Codec<?>> basic(
      Class<V> type, BiConsumer<V, Encoder> writer, Function<Decoder, V> reader) {
    return Map.entry(type, new Pair<>(writer, reader));
  }

  private static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  private static void writeInts(int[] values, Encoder out) {
    out.number(values.length);
    for (int value : values) {
      signed(out, value);
    }
  }

  private static int[] readInts(Decoder in) {
    var values = new int[in.length()];
    Arrays.setAll(values, _ -> Math.toIntExact(signed(in)));
    return values;
  }

  private static void writeLongs(long[] values, Encoder out) {
    out.number(values.length);
    for (long value : values) {
      signed(out, value);
    }
  }

  private static long[] readLongs(Decoder in) {
    var values = new long[in.length()];
    Arrays.setAll(values, _ -> signed(in));
    return values;
  }

  /** Zigzag: small numbers of either sign take few bytes. */
  private static Encoder signed(Encoder out, long value) {
    return out.number((value << 1) ^ (value >> 63));
  }

  private static long signed(Decoder in) {
    long zigzag = in.number();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
