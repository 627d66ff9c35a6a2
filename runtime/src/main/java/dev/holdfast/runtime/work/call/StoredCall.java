package dev.holdfast.runtime.work.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Trace;
import dev.holdfast.runtime.queue.Outbox;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call as its outbox stores it.
 *
 * @param life the number of the caller's life that made it
 * @param series drawn at random for each ownership. Unlike a shard and an epoch, it also differs
 *     between clusters that share a provider.
 * @param count with the series, the call's idempotency key
 * @param madeAtMillis is never before that of an earlier open call of its lane. It is 0 for a call
 *     that was stored without it, and so is before every timer.
 */
public record StoredCall(
    long life,
    long series,
    long count,
    long madeAtMillis,
    String path,
    Content content,
    @Nullable Trace trace)
    implements Outbox.Row {

  /** Stands in the place of the path, and says that {@link CallOptions} come first. */
  private static final String HAS_OPTIONS = "";

  private static final int BRIEF_PATH_LENGTH_MAX = 200;

  /**
   * @param body is what every attempt sends, whichever jar makes the attempt
   * @param request is the same request, or a memo, as a stored value, for the handler of the answer
   * @param answerSchema the number, in the caller's {@code SchemaTable}, of the answer it expects
   * @param options is null for a {@code POST} of JSON with a typed answer
   */
  public record Content(
      byte[] body, byte[] request, int answerSchema, @Nullable CallOptions options) {}

  public static StoredCall decode(byte[] stored) {
    var in = new Decoder(stored);
    long life = in.number();
    long series = in.number();
    long count = in.number();
    long madeAtMillis = in.number();
    String path = in.text();
    CallOptions options = null;
    if (path.equals(HAS_OPTIONS)) {
      options = CallOptions.read(in);
      path = in.text();
    }
    var content = new Content(in.bytes(), in.bytes(), in.count(), options);
    return new StoredCall(life, series, count, madeAtMillis, path, content, Trace.readIfAny(in));
  }

  @Override
  public int encodedBytes() {
    return content.options != null || trace != null
        ? write(new Encoder(64 + sizeBytes())).size()
        : plainBytes();
  }

  /** A path is ASCII. */
  private int plainBytes() {
    return Encoder.sizeOf(life)
        + Encoder.sizeOf(series)
        + Encoder.sizeOf(count)
        + Encoder.sizeOf(madeAtMillis)
        + Encoder.sizeOfBytes(path.length())
        + Encoder.sizeOfBytes(content.body.length)
        + Encoder.sizeOfBytes(content.request.length)
        + Encoder.sizeOf(content.answerSchema);
  }

  @Override
  public Encoder write(Encoder out) {
    out.number(life).number(series).number(count).number(madeAtMillis);
    if (content.options != null) {
      content.options.write(out.text(HAS_OPTIONS));
    }
    out.text(path).bytes(content.body).bytes(content.request).number(content.answerSchema);
    return Trace.write(trace, out);
  }

  /** Returns the size of the parts that the author chose. */
  int sizeBytes() {
    int headerBytes = content.options == null ? 0 : content.options.head().headers().sizeBytes();
    return path.length() + content.body.length + content.request.length + headerBytes;
  }

  CallTransport.@Nullable Head head() {
    return content.options == null ? null : content.options.head();
  }

  long deadlineMillis() {
    return content.options == null ? CallOptions.NO_DEADLINE : content.options.deadlineMillis();
  }

  /** Returns the same call of an {@link HttpCallKind}, which no owner will send again. */
  StoredCall ended() {
    var options = new CallOptions(Objects.requireNonNull(head()), CallOptions.ENDED);
    var cut = new Content(content.body, content.request, content.answerSchema, options);
    return new StoredCall(life, series, count, madeAtMillis, path, cut, trace);
  }

  /** Returns the path for a listing, which has many calls. A query may take megabytes. */
  String briefPath() {
    return path.length() <= BRIEF_PATH_LENGTH_MAX
        ? path
        : path.substring(0, BRIEF_PATH_LENGTH_MAX) + "... (" + path.length() + " bytes)";
  }

  /** Returns the label of the call's answer. */
  public Label label(LaneName lane) {
    String handler = "answer " + lane.kind() + (life == 0 ? "" : "#" + life);
    return new Label(handler, handler + "/" + idempotencyKey(), 0);
  }

  String idempotencyKey() {
    return Long.toUnsignedString(series, Character.MAX_RADIX) + "-" + count;
  }
}
