package dev.holdfast.runtime.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import org.junit.jupiter.api.Test;

class InvocationTest {
  /** Its first attempt may have gone to this node itself, and left the encoding unused. */
  @Test
  void aRequestThatWasEncodedAheadStillGetsTheMarkOfARepeat() {
    var request =
        new ObjectRequest(new ObjectAddress("thing", "x"), "POST", "/", new byte[0], "key", false);
    var invocation = new Invocation(new Errand.Request(request), _ -> {}).encodeAhead();
    var out = new Encoder();

    invocation.markRepeated();
    invocation.write(out);

    var sent = (Errand.Request) Errand.read(new Decoder(out.toBytes()), null);
    assertThat(sent.request().mayHaveDuplicates()).isTrue();
  }
}
