package dev.holdfast.runtime.work.call;

import dev.holdfast.api.CallResult;
import dev.holdfast.api.Headers;
import dev.holdfast.json.Json;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Charsets;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.HeaderCodec;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Set;

/**
 * A {@link CallResult} as the bytes of an {@link Answer}, so that it is budgeted, parked and passed
 * to the next owner as any answer is.
 */
final class CallResults {
  static final byte[] EXPIRED = {};

  private CallResults() {}

  private record Response(int status, Headers headers, byte[] received, boolean mayHaveRunBefore)
      implements CallResult.Answered {
    @Override
    public boolean mayHaveTakenEffect() {
      return mayHaveRunBefore || mayHaveActed(status);
    }

    @Override
    public byte[] bytes() {
      return received.clone();
    }

    @Override
    public <B> B body(Class<B> type) {
      Charset charset = Charsets.declaredBy(String.join(", ", headers.all("content-type")));
      return Json.readAnswer(Charsets.toUtf8(received, charset), type, Set.of());
    }
  }

  /** A gateway's 5xx may hide a success behind it, and a redirect may follow one. */
  static boolean mayHaveActed(int status) {
    return status / 100 != 4;
  }

  /** A typed answer may be empty too, but its call has no deadline. */
  static boolean isExpiry(StoredCall call, byte[] answer) {
    return call.deadlineMillis() != CallOptions.NO_DEADLINE && Arrays.equals(answer, EXPIRED);
  }

  static byte[] encode(CallTransport.Answered response) {
    Encoder out = new Encoder(512 + response.body().length).number(response.status());
    return HeaderCodec.write(response.headers(), out).bytes(response.body()).toBytes();
  }

  /** Encodes the answer to a call that an earlier jar made with {@code calls}, as a 200. */
  static byte[] ofPlainCall(byte[] body) {
    return Arrays.equals(body, UnusableBody.STAND_IN)
        ? body
        : encode(new CallTransport.Answered(200, body));
  }

  static CallResult decode(
      byte[] answer, boolean mayHaveRunBefore, boolean isInDoubt, String lastFailure)
      throws UnreadableAnswerException {
    if (Arrays.equals(answer, EXPIRED)) {
      return new CallResult.Expired(mayHaveRunBefore, isInDoubt, lastFailure);
    } else if (Arrays.equals(answer, UnusableBody.STAND_IN)) {
      throw new UnreadableAnswerException(new IllegalArgumentException("It has no usable body."));
    }
    var in = new Decoder(answer);
    return new Response(in.count(), HeaderCodec.read(in), in.bytes(), mayHaveRunBefore);
  }
}
