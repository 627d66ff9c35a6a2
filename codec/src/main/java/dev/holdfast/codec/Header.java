package dev.holdfast.codec;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/** The start of an encoded value, which tells its reader the {@link Schema} of the rest. */
public interface Header {
  /** The whole schema, for a value that leaves its object and so must explain itself. */
  Header INLINE =
      new Header() {
        @Override
        public void write(Schema schema, Encoder out) {
          schema.write(out);
        }

        @Override
        public Schema read(Decoder in) {
          return Schema.read(in);
        }
      };

  /** Writes what stands for {@code schema}. */
  void write(Schema schema, Encoder out);

  /** Reads what {@link #write} wrote. */
  Schema read(Decoder in);
}
