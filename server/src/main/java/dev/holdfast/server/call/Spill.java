package dev.holdfast.server.call;

import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Filed;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.runtime.port.CallTransport.Room;
import dev.holdfast.server.call.ResponseBody.Fit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The room of one {@link ResponseBody}, which moves to a file once memory is refused, if the
 * attempt may have one. A whole body comes back uncharged to be decoded, which a thread does for
 * one at a time.
 */
final class Spill implements Room {
  private final Room memory;
  private @Nullable AnswerFile file;
  private boolean isWhole;

  Spill(Room memory) {
    this.memory = memory;
  }

  @Override
  public boolean tryHold(int bytes) {
    if (file == null) {
      if (memory.tryHold(bytes)) {
        return true;
      }
      file = memory.newFile().orElse(null);
    }
    return file != null && isWhole;
  }

  /** Adds a part to the body, or to the file that takes its place. */
  Fit add(ResponseBody body, ByteBuf part) {
    if (file == null) {
      Fit fit = body.add(part);
      if (file == null || !file.tryAppend(body.toBytes())) {
        return fit;
      }
      body.clear();
    }
    if (part.readableBytes() > CallTransport.ANSWER_BYTES_MAX - file.sizeBytes()) {
      return Fit.OVERSIZED;
    }
    return file.tryAppend(ByteBufUtil.getBytes(part)) ? Fit.FITS : Fit.NO_ROOM;
  }

  /** At the response's end: gives the body all that has come. {@link #keep} must follow at once. */
  Fit restore(ResponseBody body) {
    isWhole = true;
    return file == null
        ? Fit.FITS
        : file.take().map(it -> body.add(Unpooled.wrappedBuffer(it))).orElse(Fit.NO_ROOM);
  }

  /** Returns what to report of a whole response, or nothing if there is no room for it anywhere. */
  Optional<Outcome> keep(Outcome outcome) {
    AnswerFile kept = file;
    if (kept == null || !(outcome instanceof Answered answer)) {
      return Optional.of(outcome);
    }
    file = null;
    return kept.tryAppend(answer.body())
        ? Optional.of(new Filed(answer.status(), kept, answer.headers()))
        : Optional.empty();
  }

  /** Deletes a file that was not reported. */
  void discard() {
    if (file != null) {
      file.discard();
      file = null;
    }
  }
}
