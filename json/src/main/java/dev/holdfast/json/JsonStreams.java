package dev.holdfast.json;

import dev.holdfast.replication.wire.Encoder;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;

/**
 * One thread's parser and generator, which take small documents as if they were parts of one long
 * stream. Setting up a new pair cost more than a whole request body does to read. After any
 * exception they are in an unknown state, and must not be used again.
 */
final class JsonStreams {
  static final int DOCUMENT_BYTES_MAX = 4096;

  /** A parser keeps each field name that it has met. */
  private static final int READ_BYTES_MAX = 32 << 10;

  /** A generator keeps only the last field name at each depth. */
  private static final int WRITTEN_BYTES_MAX = 256 << 10;

  private final Source source = new Source();
  private final Sink sink = new Sink();
  private final BoundedNumbers parser;
  private final JsonGenerator generator;
  private long bytesWritten;

  JsonStreams(ObjectMapper mapper) {
    source.offer(new byte[] {' ', ' ', ' ', ' '}); // A new parser looks at four, for an encoding.
    parser = JsonParsers.of(source);
    generator = mapper.createGenerator(sink);
  }

  /** Only an object shows where it ends without a look at what follows. */
  static boolean canRead(byte[] json) {
    return json.length >= 2
        && json.length <= DOCUMENT_BYTES_MAX
        && json[0] == '{'
        && json[json.length - 1] == '}';
  }

  /** {@code reader} must not look for tokens after the value. */
  @Nullable Object read(byte[] json, ObjectReader reader) {
    source.offer(json);
    parser.nextToken();
    Object value = parser.readWith(reader);
    // What is left over would otherwise be taken for the start of the next document.
    if (!parser.streamReadContext().inRoot()
        || parser.currentLocation().getByteOffset() != source.offered) {
      throw new StreamReadException(parser, "more follows the value");
    }
    return value;
  }

  byte[] write(Consumer<JsonGenerator> document) {
    document.accept(generator);
    generator.flush();
    byte[] json = sink.take();
    bytesWritten += json.length;
    return json;
  }

  boolean isWornOut() {
    return source.offered > READ_BYTES_MAX
        || bytesWritten > WRITTEN_BYTES_MAX
        // A serializer has left an array open, and the next document would begin with a comma.
        || !generator.streamWriteContext().inRoot();
  }

  /** Unlike a {@code ByteArrayOutputStream}, it takes no lock and copies a small document once. */
  private static final class Sink extends OutputStream {
    private final Encoder document = new Encoder(0);

    @Override
    public void write(int value) {
      document.tag(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      document.raw(bytes, offset, length);
    }

    byte[] take() {
      return document.take();
    }
  }

  private static final class Source extends InputStream {
    private byte[] document = {};
    private int position;
    private long offered;

    void offer(byte[] next) {
      document = next;
      position = 0;
      offered += next.length;
    }

    @Override
    public int read() {
      return position == document.length ? -1 : document[position++] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      int count = Math.min(length, document.length - position);
      System.arraycopy(document, position, into, offset, count);
      position += count;
      return count == 0 && length > 0 ? -1 : count;
    }
  }
}
