package dev.holdfast.runtime.serving.request;

import dev.holdfast.api.Headers;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.HeaderCodec;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectState;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * The stored form of the reply that is kept under an idempotency key.
 *
 * <p>A rush is mostly refusals, which differ only near their ends. So an object stores its first
 * refusal of each kind as a <em>template</em>, and of every refusal only what follows the bytes
 * that it shares with its template. Templates never change. They lie among the object's keys of one
 * generation, and are deleted with them.
 */
final class KeptReplies {
  /** A problem's first bytes are its status and the start of its code, which tell its kind. */
  private static final int KIND_BYTES = 32;

  /** Two kinds that fall into one slot share a template, which only saves less. */
  private static final int SLOTS = 128;

  private static final int TEMPLATE_BYTES_MAX = 512;

  /** Stands in the place of the status, and says that headers come first. */
  private static final int HAS_HEADERS = 0;

  private KeptReplies() {}

  /** Returns just what {@link #write} takes for a success with no headers, which spares a copy. */
  static int expectedBytes(Response reply) {
    return Encoder.sizeOf(reply.status()) + Encoder.sizeOfBytes(reply.body().length);
  }

  /** Within a turn: encodes a reply that will be stored under {@code prefix}. */
  static void write(Response reply, Encoder out, ObjectState state, Key prefix) {
    byte[] body = reply.body();
    if (!reply.headers().isEmpty()) {
      HeaderCodec.write(reply.headers(), out.number(HAS_HEADERS));
    }
    out.number(reply.status());
    if (!isRefusal(reply.status())) {
      out.bytes(body);
      return;
    }
    int slot = slotOf(body);
    Key templateKey = templateKey(prefix, slot);
    byte[] template = state.get(templateKey);
    if (template == null) {
      template = Arrays.copyOf(body, Math.min(body.length, TEMPLATE_BYTES_MAX));
      state.write(templateKey, template);
    }
    int mismatch = Arrays.mismatch(template, body);
    int shared = mismatch < 0 ? body.length : mismatch;
    out.number(slot).number(shared).bytes(Arrays.copyOfRange(body, shared, body.length));
  }

  /** Within a turn: decodes a reply that was found under {@code prefix}. */
  static Response read(Decoder in, ObjectState state, Key prefix) {
    int status = in.count();
    Headers headers = Headers.NONE;
    if (status == HAS_HEADERS) {
      headers = HeaderCodec.read(in);
      status = in.count();
    }
    if (!isRefusal(status)) {
      return new Response(status, in.bytes(), headers);
    }
    byte[] template = Objects.requireNonNull(state.get(templateKey(prefix, in.count())));
    int shared = in.count();
    byte[] rest = in.bytes();
    byte[] body = Arrays.copyOf(template, shared + rest.length);
    System.arraycopy(rest, 0, body, shared, rest.length);
    return new Response(status, body, headers);
  }

  private static boolean isRefusal(int status) {
    return status >= 400;
  }

  private static int slotOf(byte[] body) {
    var checksum = new CRC32C();
    checksum.update(body, 0, Math.min(body.length, KIND_BYTES));
    return (int) (checksum.getValue() % SLOTS);
  }

  /** No idempotency key begins with a zero byte, so none can take a template's place. */
  private static Key templateKey(Key prefix, int slot) {
    return prefix.tag(0).tag(slot);
  }
}
