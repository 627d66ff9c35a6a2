package dev.holdfast.runtime.json;

import dev.holdfast.replication.wire.Encoder;
import java.lang.invoke.MethodType;
import tools.jackson.core.io.JsonStringEncoder;

/** The plain types that have no parts. */
enum JsonScalar implements JsonType {
  BOOLEAN(Boolean.class),
  INT(Integer.class),
  LONG(Long.class),
  DOUBLE(Double.class),
  STRING(String.class);

  private final Class<?> javaClass;

  JsonScalar(Class<?> javaClass) {
    this.javaClass = javaClass;
  }

  static JsonScalar of(Class<?> type) {
    Class<?> boxed = MethodType.methodType(type).wrap().returnType();
    for (JsonScalar scalar : values()) {
      if (scalar.javaClass == boxed) {
        return scalar;
      }
    }
    throw new UnusualJson();
  }

  @Override
  public void write(Object value, Encoder out) {
    switch (this) {
      case BOOLEAN -> out.ascii(((Boolean) value).toString());
      case INT -> out.decimal((Integer) value);
      case LONG -> out.decimal((Long) value);
      case DOUBLE -> writeDouble((Double) value, out);
      case STRING -> writeString((String) value, out);
    }
  }

  @Override
  public Object read(JsonScanner in) {
    return switch (this) {
      case BOOLEAN -> in.flag();
      case INT -> Math.toIntExact(in.integer());
      case LONG -> in.integer();
      case DOUBLE -> in.real();
      case STRING -> in.string();
    };
  }

  private static void writeDouble(double value, Encoder out) {
    if (!Double.isFinite(value)) {
      throw new UnusualJson();
    }
    out.ascii(Double.toString(value));
  }

  private static void writeString(String text, Encoder out) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        writeEscaped(text, out);
        return;
      }
    }
    out.tag('"').ascii(text).tag('"');
  }

  /** Jackson's encoder throws at half of a surrogate pair, which gives up the fast path. */
  private static void writeEscaped(String text, Encoder out) {
    out.tag('"').raw(JsonStringEncoder.getInstance().quoteAsUTF8(text)).tag('"');
  }
}
