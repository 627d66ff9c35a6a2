package dev.holdfast.runtime.serving.reply;

import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.port.Response;
import java.util.function.Consumer;

/** A response behind the output gate, which counts against its object's memory meanwhile. */
record ResponseOutput(Response response, Consumer<Response> recipient) implements Output {
  @Override
  public void release() {
    recipient.accept(response);
  }

  @Override
  public int weightBytes() {
    return 64 + response.sizeBytes();
  }
}
