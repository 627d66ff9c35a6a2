package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Head;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.server.Mutations;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The connections against exact bytes, right and wrong. {@code -Dfuzz.seeds=N} tries more. */
class ResponseDecodingTest {
  private static final Destination PAYMENTS = Destination.at("pay", URI.create("http://pay.test"));
  private static final CallEndpoint ENDPOINT = CallEndpoint.of(PAYMENTS.url());
  private static final int MUTANTS = 100 * Integer.getInteger("fuzz.seeds", 100);

  private static final String SIZED = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
  private static final String CHUNKED =
      "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\nT: 1\r\n\r\n";
  private static final String INTERIM = "HTTP/1.1 103 Early Hints\r\n\r\n" + SIZED;

  // Frames of HTTP/2: length, type, flags, stream, payload. Netty's first stream is 3.
  private static final String SETTINGS = "000006 04 00 00000000 0003 00000064";
  private static final String FIRST_GETS_200_OK =
      "000005 01 04 00000003 88 0f0d 01 32" + "000002 00 01 00000003 6f6b";
  private static final String SECOND_GETS_103_404_AND_TRAILERS =
      "000005 01 04 00000005 08 03 313033"
          + "000001 01 04 00000005 8d"
          + "000002 00 00 00000005 6e6f"
          + "000005 01 05 00000005 00 01 74 01 31";
  private static final String PING_RESET_AND_GO_AWAY =
      "000008 06 00 00000000 0000000000000001"
          + "000004 03 00 00000007 00000007"
          + "000008 07 00 00000000 00000007 00000000";
  private static final String CONVERSATION =
      FIRST_GETS_200_OK + SECOND_GETS_103_404_AND_TRAILERS + PING_RESET_AND_GO_AWAY;

  private final List<String> outcomes = new ArrayList<>();
  private final List<String> kinds = new ArrayList<>();
  private EmbeddedChannel channel;
  private CallConnection connection;
  private long lostPackets;

  @ParameterizedTest
  @ValueSource(strings = {SIZED, CHUNKED, INTERIM})
  void aResponseIsWholeOnlyAtItsLastByte(String response) {
    byte[] bytes = response.getBytes(ISO_8859_1);
    for (int length = 0; length < bytes.length; length++) {
      openHttp1();
      receive(Arrays.copyOf(bytes, length));
      assertThat(connection.hasRoom()).as("the rest could pass for the next answer").isFalse();
      assertThat(hangUp()).containsExactly(length < wholeLength(response) ? "failed" : "200 ok");
    }

    openHttp1();
    for (byte next : bytes) {
      receive(new byte[] {next});
    }
    assertThat(connection.hasRoom()).isTrue();
    assertThat(hangUp()).containsExactly("200 ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SIZED + SIZED,
        SIZED + "H",
        SIZED + "HTTP/1.1 200 OK\r\n",
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok",
        "HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok",
        "HTTP/1.1 200 OK\nContent-Length: 9\nTransfer-Encoding: chunked\n\n2\nok\n0\n\n"
      })
  void aConnectionThatIsInAnyDoubtIsNotUsedAgain(String response) {
    openHttp1();
    receive(response.getBytes(ISO_8859_1));

    assertThat(connection.hasRoom()).isFalse();
    assertThat(hangUp()).containsExactly("200 ok");
  }

  /** A bar stands for CR LF. Curl reads each of these. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\nContent-Length: 2\n\nok",
        "HTTP/1.1 200 OK|X: y\r|Content-Length: 2||ok",
        "HTTP/1.1 200 OK|Content-Length: 2|Content-Length: 002||ok",
        "HTTP/1.1 200 OK|Content-Length: +2||ok",
        "HTTP/1.1 200 OK|X-(a)/b: c|: d|Set-Cookie: a=\1|Content-Length: 2||ok",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2\nok\n0\n\n",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2  |ok|0 ||",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2; a = b c|ok|0;||",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked|Transfer-Encoding: chunked||2|ok|0||",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked, identity||2|ok|0||",
        "HTTP/1.1 200 OK|Content-Length: 2|Transfer-Encoding: chunked||2|ok|0||",
        "HTTP/1.1 200 OK|Transfer-Encoding: chunked|Content-Length: 2||2|ok|0||",
        "HTTP/1.0 200 OK|Transfer-Encoding: chunked||2|ok|0||"
      })
  void anUntidyResponseWithOneMeaningIsWholeAtItsLastByte(String response) {
    byte[] bytes = response.replace("|", "\r\n").getBytes(ISO_8859_1);
    int wholeLength = wholeLength(new String(bytes, ISO_8859_1));
    for (int length = 0; length <= bytes.length; length++) {
      outcomes.clear();
      channel = new EmbeddedChannel();
      connection = new Http1Connection(channel, ENDPOINT, _ -> {});
      var head = new Head("POST", Headers.NONE);
      connection.send(
          call(new Attempt(PAYMENTS, "/", "key", new byte[2], null, _ -> true, head, () -> true)));
      receiveInTwo(Arrays.copyOf(bytes, length), new Random(length));
      assertThat(hangUp()).containsExactly(length < wholeLength ? "failed" : "200 ok");
    }
  }

  /** Chunks are whole with the line of the last, which is empty. Only trailers can follow it. */
  private static int wholeLength(String response) {
    Matcher lastChunk = Pattern.compile("\n0[ ;]?\r?\n").matcher(response);
    return lastChunk.find() ? lastChunk.end() : response.length();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1|ok|0||", "2 2|ok|0||", "-2|ok|0||", "|2|ok|0||", "100000002|ok|0||"})
  void chunksThatLeaveADoubtAreNoAnswer(String chunks) {
    openHttp1();
    String response = "HTTP/1.1 200 OK|Transfer-Encoding: chunked||" + chunks;
    receive(response.replace("|", "\r\n").getBytes(ISO_8859_1));

    assertThat(connection.hasRoom()).isFalse();
    assertThat(hangUp()).containsExactly("failed");
  }

  @Test
  void aConnectionGoesOnAfterChunks() {
    openHttp1();
    for (String response : List.of(CHUNKED, SIZED, CHUNKED)) {
      receive(response.getBytes(ISO_8859_1));
      assertThat(connection.hasRoom()).isTrue();
      connection.send(call());
      connection.flush();
    }

    assertThat(hangUp()).containsExactly("200 ok", "200 ok", "200 ok", "failed");
  }

  @Test
  void aBodyWithNoLengthKeepsItsConnectionUntilThatCloses() {
    openHttp1();
    receive("HTTP/1.0 200 OK\r\n\r\n{}".getBytes(ISO_8859_1));

    assertThat(connection.hasRoom()).isFalse();
    assertThat(hangUp()).containsExactly("200 {}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate", "identity", "UTF-8"})
  void aBodyThatIsNotCompressedIsPassedOnWhateverItsHeadSays(String coding) {
    openHttp1();
    receive(SIZED.replace("OK", "OK\r\nContent-Encoding: " + coding).getBytes(ISO_8859_1));

    assertThat(hangUp()).containsExactly("200 ok");
  }

  @Test
  void oneByteOfAFinalResponseEndsTheSilenceButAWholeInterimOneDoesNot() {
    for (int length = 0; length < INTERIM.length(); length++) {
      Call call = sendInFrozenTime();
      receive(INTERIM.substring(0, length).getBytes(ISO_8859_1));
      call.timeOut();

      boolean silent = length == 0 || length == INTERIM.length() - SIZED.length();
      assertThat(kinds.getLast())
          .as("after %d bytes", length)
          .isEqualTo(silent ? "SILENT" : "BROKEN");
    }
  }

  @ParameterizedTest
  @CsvSource({"200, BROKEN", "103, BROKEN", "503, 503"})
  void aHeadThatIsCutAfterItsStatusIsStillARefusalIfThatIsOne(int status, String kind) {
    openHttp1();
    receive(("HTTP/1.1 " + status + " So\r\nContent-Le").getBytes(ISO_8859_1));
    hangUp();

    assertThat(kinds).containsExactly(kind);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED_STREAM, 000004 03 00 00000003 00000007, UNSENT",
    "CANCEL, 000004 03 00 00000003 00000008, BROKEN",
    "GOAWAY before the stream, 000008 07 00 00000000 00000001 00000000, UNSENT",
    "GOAWAY after the stream, 000008 07 00 00000000 00000003 00000000, BROKEN",
    "REFUSED_STREAM after a 200, 000001 01 04 00000003 88 000004 03 00 00000003 00000007, BROKEN"
  })
  void aStreamIsUnsentOnlyIfTheServerSaysThatItNeverTookItUp(
      String what, String frames, String kind) {
    openHttp2(1);
    receive(hex(frames));
    hangUp();

    assertThat(kinds).as(what).containsExactly(kind);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, true", "500, 2, true", "500, 1, false"})
  void aConnectionThatHasLostManyPacketsIsReplacedOnceItIsIdle(int lost, int calls, boolean stays) {
    lostPackets = lost;
    openHttp2(calls);
    receive(hex(FIRST_GETS_200_OK));

    assertThat(outcomes).containsExactly("200 ok");
    assertThat(connection.hasRoom()).isEqualTo(stays);
    assertThat(channel.isOpen()).isEqualTo(stays);
  }

  @Test
  void interleavedStreamsEachEndTheirOwnCall() {
    openHttp2(3);
    receive(hex(CONVERSATION));

    assertThat(outcomes).containsExactly("200 ok", "404 no", "failed");
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "000002 00 01 00000003 6f6b",
        "000005 01 05 00000003 08 03 313033",
        "000005 01 05 00000003 08 03 6f6b3f",
        "000005 01 05 00000003 88 0f0d 01 33",
        "000005 01 04 00000003 88 0f0d 01 33" + "000000 00 01 00000003",
        "000005 01 04 00000003 88 0f0d 01 33" + "000002 00 01 00000003 6f6b",
        "000008 07 00 00000000 00000000 00000000"
      })
  void aStreamThatEndsWithoutAStatusOrShortOfItsLengthFails(String frames) {
    openHttp2(1);
    receive(hex(frames));

    assertThat(outcomes).containsExactly("failed");
  }

  @Test
  void noMutantOfAnHttp1ResponseLeavesACallUnendedOrEscapesAsAnException() {
    var random = new Random(1);
    var responses = List.of(SIZED, CHUNKED, INTERIM);
    for (int i = 0; i < MUTANTS; i++) {
      openHttp1();
      byte[] response = responses.get(i % responses.size()).getBytes(ISO_8859_1);
      receiveInTwo(Mutations.of(response, random), random);
      if (connection.hasRoom()) {
        connection.send(call());
        receive("HTTP/1.1 402 No\r\nContent-Length: 2\r\n\r\nno".getBytes(ISO_8859_1));
        assertThat(hangUp()).hasSize(2).last().isIn("402 no", "failed");
      } else {
        assertThat(hangUp()).hasSize(1);
      }
    }
  }

  @Test
  void noMutantOfAnHttp2ConversationLeavesACallUnendedOrEscapesAsAnException() {
    var random = new Random(2);
    for (int i = 0; i < MUTANTS; i++) {
      openHttp2(3);
      receiveInTwo(Mutations.of(hex(SETTINGS + CONVERSATION), random), random);

      assertThat(hangUp()).hasSize(3);
    }
  }

  @Test
  void onlyAConnectionThatEndsUnansweredSoonAfterItOpenedWasRejected() {
    assertThat(isRejectedIfClosedAfter(Duration.ofMillis(50))).isTrue();
    assertThat(isRejectedIfClosedAfter(Duration.ofSeconds(5)))
        .as("its call timed out, or the server found it idle")
        .isFalse();
  }

  @Test
  void oneThatIsResetWasRejectedButNotOneWhoseCallSoonTimedOut() {
    sendInFrozenTime().fail("timed out waiting for the response");
    assertThat(connection.wasRejected()).isFalse();

    sendInFrozenTime();
    channel.pipeline().fireExceptionCaught(new IOException("reset"));
    assertThat(connection.wasRejected()).isTrue();

    sendInFrozenTime();
    hangUp();
    assertThat(connection.wasRejected()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          application/json                | {"a": [{"b": 1}]} | 200
          Application/Problem+JSON; a=b   | {"a": 1}          | 200
          application/json                | {"a": [{"b": 1}   | unproven 200
          application/json                | {"a": "b"         | unproven 200
          application/json                | "one              | unproven 200
          application/x-ndjson            | {"a": 1}          | unproven 200
          application/json-seq            | {"a": 1}          | unproven 200
          """)
  void anHttpCallersAnswerWithNoLengthIsWholeOnlyAsOneJsonValue(
      String type, String body, String kind) {
    channel = new EmbeddedChannel();
    connection = new Http1Connection(channel, ENDPOINT, _ -> {});
    var head = new Head("GET", Headers.NONE);
    connection.send(
        call(new Attempt(PAYMENTS, "/", "key", new byte[0], null, _ -> true, head, () -> true)));

    receive(("HTTP/1.0 200 OK\r\nContent-Type: " + type + "\r\n\r\n" + body).getBytes(ISO_8859_1));
    hangUp();

    assertThat(kinds).containsExactly(kind);
  }

  @Test
  void anEarlyAnswerIsReadThoughTheRequestCouldNotBeWritten() {
    channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                ReferenceCountUtil.release(bytes);
                done.setFailure(new IOException("broken pipe"));
              }
            });
    connection = new Http1Connection(channel, ENDPOINT, _ -> {});
    connection.send(call());

    receive("HTTP/1.1 413 No\r\nContent-Length: 2\r\n\r\nno".getBytes(ISO_8859_1));

    assertThat(outcomes).containsExactly("413 no");
    assertThat(connection.hasRoom()).isFalse();
  }

  @Test
  void aTimeOutOnASharedConnectionWaitsForProofThatItsRequestHasArrived() {
    timeOutBesideAnotherCall();
    assertThat(kinds).containsExactly("200");

    receive(hex("000008 06 01 00000000 0000000000000000"));

    assertThat(kinds).containsExactly("200", "SILENT");
    assertThat(connection.hasRoom()).isTrue();
  }

  @Test
  void withoutThatProofItEndsWithItsConnection() {
    Call other = timeOutBesideAnotherCall();
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(connection.hasRoom()).isFalse();
    assertThat(kinds).containsExactly("200");

    connection.timeOut(other);

    assertThat(kinds).containsExactly("200", "SILENT", "SILENT");
    assertThat(channel.isOpen()).isFalse();
  }

  private Call timeOutBesideAnotherCall() {
    openHttp2(1);
    channel.freezeTime();
    Call late = call();
    Call other = call();
    connection.send(late);
    connection.send(other);
    connection.flush();
    receive(hex(FIRST_GETS_200_OK));
    connection.timeOut(late);
    return other;
  }

  private Call sendInFrozenTime() {
    channel = new EmbeddedChannel();
    channel.freezeTime();
    connection = new Http1Connection(channel, ENDPOINT, _ -> {});
    Call call = call();
    connection.send(call);
    connection.flush();
    return call;
  }

  private boolean isRejectedIfClosedAfter(Duration time) {
    channel = new EmbeddedChannel();
    channel.freezeTime();
    connection = new Http1Connection(channel, ENDPOINT, _ -> {});
    channel.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
    hangUp();
    return connection.wasRejected();
  }

  private void openHttp1() {
    outcomes.clear();
    channel = new EmbeddedChannel();
    connection = new Http1Connection(channel, ENDPOINT, _ -> {});
    connection.send(call());
    connection.flush();
  }

  private void openHttp2(int calls) {
    outcomes.clear();
    channel = new EmbeddedChannel();
    Promise<CallConnection> opened = channel.eventLoop().newPromise();
    connection =
        new Http2Connection(
            channel,
            ENDPOINT,
            new Stalls(channel.eventLoop(), () -> false),
            () -> lostPackets,
            _ -> {},
            opened);
    receive(hex(SETTINGS));
    assertThat(opened.isSuccess()).isTrue();
    for (int i = 0; i < calls; i++) {
      connection.send(call());
    }
    connection.flush();
  }

  private Call call() {
    return call(new Attempt(PAYMENTS, "/charges", "key", new byte[2], null, _ -> true));
  }

  private Call call(Attempt attempt) {
    return new Call(
        attempt, () -> new CredentialFiles.Reading(Headers.NONE, null), this::note, Call::report);
  }

  private void note(Outcome outcome) {
    outcomes.add(tell(outcome));
    kinds.add(Caller.kindOf(outcome));
  }

  private void receiveInTwo(byte[] bytes, Random random) {
    int split = random.nextInt(bytes.length + 1);
    receive(Arrays.copyOf(bytes, split));
    receive(Arrays.copyOfRange(bytes, split, bytes.length));
  }

  private void receive(byte[] bytes) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }
  }

  /** Closes from the far side, and throws whatever the pipeline left unhandled. */
  private List<String> hangUp() {
    channel.unsafe().close(channel.newPromise());
    channel.runPendingTasks();
    channel.finishAndReleaseAll();
    return outcomes;
  }

  private static byte[] hex(String frames) {
    return HexFormat.of().parseHex(frames.replace(" ", ""));
  }

  private static String tell(Outcome outcome) {
    return outcome instanceof Answered(int status, byte[] body, _)
        ? status + " " + new String(body, ISO_8859_1)
        : "failed";
  }
}
