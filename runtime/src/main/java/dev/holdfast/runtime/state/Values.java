package dev.holdfast.runtime.state;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.codec.Codec;
import dev.holdfast.runtime.codec.Header;
import dev.holdfast.runtime.codec.Schema;

/**
 * Reads and writes the values of one cell, map or kind of call. Each starts with the number of its
 * schema.
 */
public final class Values<V> implements Header {
  private final ObjectState state;
  private final SchemaTable schemas;
  private final String name;
  private final Codec<V> codec;
  private final SchemaNumber ownNumber;

  /** {@code name} is the declaration's, under which its schemas are listed in the table. */
  public Values(ObjectState state, SchemaTable schemas, String name, Class<V> type) {
    this.state = state;
    this.schemas = schemas;
    this.name = name;
    codec = Codec.of(type);
    ownNumber = schemas.numbering(name, codec.schema());
    schemas.unknown().declare(name, codec);
  }

  /** Within a turn that may write: encodes a value that overwrites none. */
  public byte[] encode(V value) {
    return codec.encode(value, this, null);
  }

  /** Throws if a value has components that this version lacks, and so cannot put in JSON. */
  public void requireWhollyKnown(V value) {
    codec.requireWhollyKnown(value);
  }

  /** Reads a value that any version of the declaration has encoded. */
  public V decode(byte[] stored) {
    var in = new Decoder(stored);
    return codec.decode(read(in), in, mayMeetUnknown());
  }

  /** Reads the old value first only if it may have something to keep, which is seldom. */
  void put(Key key, V value) {
    state.requireWritable();
    state.write(key, codec.encode(value, this, mayMeetUnknown() ? state.get(key) : null));
  }

  void replace(Key key, V value) {
    state.requireWritable();
    state.write(key, encode(value));
  }

  /** Returns whether a value that was just decoded may be given to the author more than once. */
  boolean canShare(V decoded) {
    return codec.isImmutable(decoded);
  }

  @Override
  public void write(Schema schema, Encoder out) {
    if (schema.equals(codec.schema())) {
      out.number(ownNumber.get());
    } else {
      schemas.unknown().add(codec);
      out.number(schemas.numberOf(name, schema));
    }
  }

  @Override
  public Schema read(Decoder in) {
    return schemas.get(in.count());
  }

  boolean mayMeetUnknown() {
    return schemas.unknown().mayAffect(codec);
  }
}
