package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;

/** The stored types that have no parts with names. Schemas store these by position. */
enum Scalar implements ValueType {
  BOOLEAN(Boolean.class),
  INT(Integer.class),
  LONG(Long.class),
  DOUBLE(Double.class),
  STRING(String.class),
  BYTES(byte[].class),
  INTS(int[].class),
  LONGS(long[].class),
  INSTANT(Instant.class),
  DURATION(Duration.class),
  ID(UUID.class),
  DECIMAL(BigDecimal.class);

  final Class<?> javaClass;

  Scalar(Class<?> javaClass) {
    this.javaClass = javaClass;
  }

  @Override
  public void write(Object value, Encoder out, int depth) {
    switch (this) {
      case BOOLEAN -> out.flag((Boolean) value);
      case INT -> signed(out, (Integer) value);
      case LONG -> signed(out, (Long) value);
      // Round numbers end in zeros, which a varint drops if they come first.
      case DOUBLE -> out.number(Long.reverse(Double.doubleToRawLongBits((Double) value)));
      case STRING -> out.text((String) value);
      case BYTES -> out.bytes((byte[]) value);
      case INTS -> writeInts((int[]) value, out);
      case LONGS -> writeLongs((long[]) value, out);
      case INSTANT -> writeInstant((Instant) value, out);
      case DURATION -> writeDuration((Duration) value, out);
      case ID ->
          out.number(((UUID) value).getMostSignificantBits())
              .number(((UUID) value).getLeastSignificantBits());
      case DECIMAL -> writeDecimal((BigDecimal) value, out);
    }
  }

  @Override
  public Object read(Decoder in, int depth) {
    return switch (this) {
      case BOOLEAN -> in.flag();
      case INT -> Math.toIntExact(signed(in));
      case LONG -> signed(in);
      case DOUBLE -> Double.longBitsToDouble(Long.reverse(in.number()));
      case STRING -> in.text();
      case BYTES -> in.bytes();
      case INTS -> readInts(in);
      case LONGS -> readLongs(in);
      case INSTANT -> Instant.ofEpochSecond(signed(in), in.number());
      case DURATION -> Duration.ofSeconds(signed(in), in.number());
      case ID -> new UUID(in.number(), in.number());
      case DECIMAL -> readDecimal(in);
    };
  }

  /** As {@link ValueType#write}, with no dispatch for the commonest types. */
  @SuppressWarnings("IfChainToSwitch") // The compiler folds these tests for a constant type.
  static void write(ValueType type, Object value, Encoder out, int depth) {
    if (type == STRING) {
      out.text((String) value);
    } else if (type == LONG) {
      signed(out, (Long) value);
    } else if (type == INTS) {
      writeInts((int[]) value, out);
    } else if (type == BYTES) {
      out.bytes((byte[]) value);
    } else if (type instanceof RecordType record) {
      record.write(value, out, depth);
    } else {
      type.write(value, out, depth);
    }
  }

  /** The same for {@link ValueType#read}. */
  static Object read(ValueType type, Decoder in, int depth) {
    if (type == STRING) {
      return in.text();
    } else if (type == INTS) {
      return readInts(in);
    }
    return type instanceof RecordType record ? record.read(in, depth) : type.read(in, depth);
  }

  @Override
  public String describe() {
    return javaClass.getSimpleName();
  }

  private static void writeInstant(Instant value, Encoder out) {
    signed(out, value.getEpochSecond()).number(value.getNano());
  }

  private static void writeDuration(Duration value, Encoder out) {
    signed(out, value.toSeconds()).number(value.toNanosPart());
  }

  private static void writeDecimal(BigDecimal value, Encoder out) {
    signed(out.bytes(value.unscaledValue().toByteArray()), value.scale());
  }

  private static BigDecimal readDecimal(Decoder in) {
    byte[] digits = in.bytes();
    if (digits.length == 0) {
      throw new MalformedException("a stored decimal has no digits");
    }
    return new BigDecimal(new BigInteger(digits), Math.toIntExact(signed(in)));
  }

  private static void writeInts(int[] values, Encoder out) {
    out.number(values.length);
    for (int value : values) {
      signed(out, value);
    }
  }

  private static int[] readInts(Decoder in) {
    var values = new int[in.length()];
    for (int i = 0; i < values.length; i++) {
      values[i] = Math.toIntExact(signed(in));
    }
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
  static Encoder signed(Encoder out, long value) {
    return out.number((value << 1) ^ (value >> 63));
  }

  static long signed(Decoder in) {
    long zigzag = in.number();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
