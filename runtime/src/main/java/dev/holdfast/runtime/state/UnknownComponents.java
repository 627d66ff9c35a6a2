package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.codec.Codec;
import dev.holdfast.runtime.codec.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * Knows which of an instance's records may meet components that this jar lacks. Reading and writing
 * those costs more, so it is done only in an object that another version has written or sent to.
 *
 * <p>It covers the whole object, since a record that is read from one cell may overwrite another,
 * and must then be known as one that was read.
 */
public final class UnknownComponents {
  private record Declaration(String name, Codec<?> codec) {}

  private final SchemaTable schemas;

  /** The cells and maps whose schemas have not been looked at, since that reads a row. */
  private final List<Declaration> unexamined = new ArrayList<>(0);

  /** The codecs that lack part of a value of this object, each once. */
  private final List<Codec<?>> lacking = new ArrayList<>(0);

  UnknownComponents(SchemaTable schemas) {
    this.schemas = schemas;
  }

  /** Decodes a value that has come to the object with its schema, as a message does. */
  public <V> V decode(Codec<V> codec, byte[] bytes) {
    expect(codec, bytes);
    var in = new Decoder(bytes);
    return codec.decode(Schema.read(in), in, mayAffect(codec));
  }

  /**
   * Notes a value that will be decoded. If a handler is given several, each must be noted before
   * any is decoded, or the first would not be known as read when it overwrites the second.
   */
  public void expect(Codec<?> codec, byte[] bytes) {
    if (codec.lacksPartOf(Schema.read(new Decoder(bytes)))) {
      add(codec);
    }
  }

  void declare(String name, Codec<?> codec) {
    if (!codec.isBuiltIn()) {
      unexamined.add(new Declaration(name, codec));
    }
  }

  /** Notes that the object now has a value with more in it than {@code codec} knows. */
  void add(Codec<?> codec) {
    if (!lacking.contains(codec)) {
      lacking.add(codec);
    }
  }

  /** Returns whether a value of {@code codec} may have, or overwrite, an unknown component. */
  boolean mayAffect(Codec<?> codec) {
    if (codec.isBuiltIn()) {
      return false;
    }
    while (!unexamined.isEmpty()) {
      Declaration last = unexamined.getLast();
      if (schemas.usedBy(last.name).stream().anyMatch(last.codec::lacksPartOf)) {
        add(last.codec);
      }
      unexamined.removeLast();
    }
    return !lacking.isEmpty() && lacking.stream().anyMatch(codec::overlaps);
  }
}
