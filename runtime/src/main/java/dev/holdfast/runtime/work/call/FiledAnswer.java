package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Filed;
import java.util.Optional;

/**
 * A4: an answer that waits in a file for room in memory. Its lane awaits the attempt meanwhile, so
 * the call is neither repeated nor expired. For the calls' thread.
 */
record FiledAnswer(PendingCall call, AnswerBudget.Share room, Filed response) {
  boolean tryReserve() {
    return room.tryResize(sizeBytes());
  }

  /** Once it has room: returns the bytes of its {@link Answer}, unless the file is unreadable. */
  Optional<byte[]> load() {
    int reservedBytes = sizeBytes();
    Optional<byte[]> result =
        response
            .body()
            .take()
            .map(it -> CallResults.encode(new Answered(response.status(), it, response.headers())));
    room.tryResize(Math.min(reservedBytes, result.map(it -> it.length).orElse(0)));
    return result;
  }

  private int sizeBytes() {
    return response.body().sizeBytes() + response.headers().sizeBytes();
  }
}
