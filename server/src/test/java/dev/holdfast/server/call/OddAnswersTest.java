package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Head;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What real services and gateways send is read if it has one meaning, and otherwise fails. */
class OddAnswersTest {
  private static final Destination BANK = Destination.at("bank", URI.create("http://bank.test"));
  private static final byte[] APPROVAL = "{\"holder\":\"Renée\"}".getBytes(UTF_8);

  private Head head;

  @Test
  void aLengthMayComeTwiceOnlyIfItIsTheSame() {
    assertThat(bodyOf(APPROVAL, "Content-Length: " + APPROVAL.length)).isEqualTo(APPROVAL);
    assertThat(receive(APPROVAL, "Content-Length: 2")).isInstanceOf(Failed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deflateIsReadWithOrWithoutItsWrapper(boolean isBare) throws IOException {
    assertThat(bodyOf(deflated(APPROVAL, isBare), "Content-Encoding: deflate")).isEqualTo(APPROVAL);
  }

  @Test
  void everyCodingIsUndoneWhetherListedOnOneLineOrSeveral() throws IOException {
    byte[] twice = gzipped(deflated(APPROVAL, false));

    assertThat(bodyOf(twice, "Content-Encoding: deflate, identity, GZIP")).isEqualTo(APPROVAL);
    assertThat(bodyOf(twice, "Content-Encoding: deflate\r\nContent-Encoding: gzip"))
        .isEqualTo(APPROVAL);
    assertThat(bodyOf(gzipped(APPROVAL), "Content-Encoding: gzip\r\nContent-Encoding: gzip"))
        .as("a gateway has repeated the header")
        .isEqualTo(APPROVAL);
  }

  @Test
  void aBodyThatStaysCompressedFailsItsAttempt() throws IOException {
    head = new Head("GET", Headers.NONE);
    byte[] packed = gzipped(APPROVAL);
    byte[] brotliThatIsSoundUtf8 = HexFormat.of().parseHex("210400046f6b03");

    for (Outcome outcome :
        new Outcome[] {
          receive(Arrays.copyOf(packed, packed.length - 1), "Content-Encoding: gzip"),
          receive(packed, "Content-Encoding: zstd"),
          receive(brotliThatIsSoundUtf8, "Content-Encoding: br")
        }) {
      assertThat(outcome)
          .isInstanceOfSatisfying(
              Failed.class, it -> assertThat(it.reason()).contains("Content-Encoding"));
    }
  }

  @Test
  void aTypedAnswerIsRecodedButAnHttpCallerGetsTheBytesThatItsHeadersDescribe() throws IOException {
    byte[] latin = new String(APPROVAL, UTF_8).getBytes(ISO_8859_1);
    String type = "Content-Type: application/json; charset=\"ISO-8859-1\"";

    assertThat(bodyOf(latin, type)).isEqualTo(APPROVAL);
    assertThat(bodyOf(gzipped(latin), type + "\r\nContent-Encoding: gzip")).isEqualTo(APPROVAL);
    assertThat(bodyOf(APPROVAL, type)).isEqualTo(APPROVAL);
    head = new Head("GET", Headers.NONE);
    assertThat(bodyOf(latin, type)).isEqualTo(latin);
  }

  private byte[] bodyOf(byte[] body, String lines) {
    Outcome outcome = receive(body, lines);
    assertThat(outcome).isInstanceOf(Answered.class);
    return ((Answered) outcome).body();
  }

  private Outcome receive(byte[] body, String lines) {
    var outcomes = new ArrayList<Outcome>();
    var channel = new EmbeddedChannel();
    new Http1Connection(channel, CallEndpoint.of(BANK.url()), _ -> {})
        .send(
            new Call(
                new Attempt(BANK, "/", "key", new byte[0], null, _ -> true, head, () -> true),
                () -> new CredentialFiles.Reading(Headers.NONE, null),
                outcomes::add,
                Call::report));
    String top = "HTTP/1.1 200 OK\r\nContent-Length: " + body.length + "\r\n" + lines + "\r\n\r\n";
    channel.writeInbound(Unpooled.wrappedBuffer(top.getBytes(ISO_8859_1), body));
    channel.finishAndReleaseAll();
    assertThat(outcomes).hasSize(1);
    return outcomes.getFirst();
  }

  private static byte[] gzipped(byte[] body) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(body);
    }
    return packed.toByteArray();
  }

  private static byte[] deflated(byte[] body, boolean isBare) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, isBare);
        var out = new DeflaterOutputStream(packed, deflater)) {
      out.write(body);
    }
    return packed.toByteArray();
  }
}
