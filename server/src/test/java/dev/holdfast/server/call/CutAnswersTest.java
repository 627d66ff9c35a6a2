package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that have neither a length nor chunks, and so end with their connection. */
class CutAnswersTest {
  private static final String HEAD = "HTTP/1.1 200 OK\r\n\r\n";

  private static Certificate certificate;

  private enum Ending {
    CLOSE_NOTIFY,
    TLS_CUT,
    PLAIN
  }

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "125", "-1.5"})
  void aBodyThatMayBeOnlyABeginningGivesOnlyItsStatus(String body) throws Exception {
    assertThat(ask(HEAD + body, Ending.TLS_CUT)).isEqualTo("unproven 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "125"})
  void itIsWholeIfTheServiceSaysSo(String body) throws Exception {
    assertThat(ask(HEAD + body, Ending.CLOSE_NOTIFY)).isEqualTo("200 " + body);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "[1]\r\n", "\"r-77\"", "true", "null", "125\n"})
  void orIfItShowsItsOwnEnd(String body) throws Exception {
    assertThat(ask(HEAD + body, Ending.TLS_CUT)).isEqualTo("200 " + body);
    assertThat(ask(HEAD + body, Ending.PLAIN)).isEqualTo("200 " + body);
  }

  @Test
  void orIfItsHeadDoes() throws Exception {
    assertThat(ask("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n125", Ending.TLS_CUT))
        .isEqualTo("200 125");
    assertThat(ask("HTTP/1.1 204 No Content\r\n\r\n", Ending.TLS_CUT)).isEqualTo("204 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "125", "-1.5"})
  void aBodyThatMayHaveBeenCutWithoutTlsCannotBeReadEither(String body) throws Exception {
    assertThat(ask(HEAD + body, Ending.PLAIN)).isEqualTo("unproven 200");
  }

  private static String ask(String response, Ending ending) throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var caller = new Caller(1, 1, Caller.LOOPBACK, new OutsideTls(certificate.trust()))) {
      String scheme = ending == Ending.PLAIN ? "http" : "https";
      URI url = URI.create(scheme + "://" + Provider.HOST + ":" + listener.getLocalPort());
      var service = Destination.at("pay", url).withTimeout(Duration.ofSeconds(50));
      var told = caller.start(service, "/charges", "key", "{}");
      listener.setSoTimeout(60_000);
      try (Socket wire = listener.accept()) {
        wire.setSoTimeout(60_000);
        Socket socket = ending == Ending.PLAIN ? wire : secure(wire);
        skipRequest(socket.getInputStream());
        socket.getOutputStream().write(response.getBytes(UTF_8));
        (ending == Ending.CLOSE_NOTIFY ? socket : wire).shutdownOutput();
        return told.join();
      }
    }
  }

  /** Its close_notify leaves the wire open, as a service may until its peer has sent one too. */
  private static Socket secure(Socket wire) throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(certificate.keys().getKeyManagers(), null, null);
    return tls.getSocketFactory().createSocket(wire, null, false);
  }

  private static void skipRequest(InputStream request) throws IOException {
    for (int next = request.read(); next != '}'; next = request.read()) {
      assertThat(next).isNotNegative();
    }
  }
}
