package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.expectHolder;
import static dev.holdfast.faults.it.Site.expectProblem;
import static dev.holdfast.faults.it.Site.insist;
import static dev.holdfast.faults.it.Site.read;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is thrown at a node, it goes on, and its show stays as it was. */
class BadInputIT {
  @AutoClose private static final Site SITE = new Site("bad-input", "--nodes=3", Site.NO_BALANCER);

  @TempDir Path scratch;

  private String show;
  private Node owner;
  private String hold;

  @BeforeEach
  void sellASeat() {
    SITE.restore();
    show = SITE.newShow();
    owner = SITE.placement(show).owner();
    hold = SITE.buy(owner, show, 1);
  }

  @AfterEach
  void nothingHasChanged() {
    assertThat(SITE.cluster.nodes()).allMatch(Node::isRunning);
    assertThat(read(owner, "/shows/" + show).integer("version")).isEqualTo(2);
    expectHolder(owner, show, 1, hold);
  }

  @Test
  void anOversizedBodyIsTooLarge() {
    Call huge = Call.hold(show, "b".repeat(16 << 20), 2);

    expectProblem(413, "too_large", insist(owner, huge));
  }

  @Test
  void deeplyNestedJsonIsABadRequest() {
    String body = "{\"buyer\":\"b\",\"seats\":[2],\"x\":" + "[".repeat(50_000) + "}";

    expectProblem(
        400, "bad_request", insist(owner, Call.of("POST", "/shows/" + show + "/holds", body)));
  }

  @Test
  void aMethodThatARouteLacksIsAnError() {
    assertThat(insist(owner, Call.of("DELETE", "/shows/" + show, "")).status()).isIn(404, 405);
  }

  @Test
  void brokenHttpGetsAnErrorOrAClosedConnection() throws IOException {
    String post = "POST /shows/" + show + "/holds HTTP/1.1\r\nHost: h\r\nConnection: close\r\n";
    String body = Call.hold(show, "b", 2).body();
    for (String request :
        List.of(
            garbage(1) + "\r\n\r\n",
            "GET /shows/%zz HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n",
            post + "Content-Length: -5\r\n\r\n" + body,
            post + "Content-Length: 99999999999999\r\n\r\n" + body,
            post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n" + body,
            post + "Padding: " + "x".repeat(1 << 20) + "\r\n\r\n")) {
      assertThat(untilClosed(owner.http().address().getPort(), request))
          .matches("(?s)|HTTP/1\\.[01] 4\\d\\d .*");
    }
  }

  @Test
  void oneConnectionCarriesRequestAfterRequest() throws IOException {
    String get = "GET /shows/" + show + " HTTP/1.1\r\nHost: h\r\n";

    String answers =
        untilClosed(
            owner.http().address().getPort(), get + "\r\n" + get + "Connection: close\r\n\r\n");

    assertThat(answers).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200");
  }

  @Test
  void garbageOnThePeerPortClosesTheConnection() throws IOException {
    int peerPort = owner.http().address().getPort() + 2;
    for (int seed = 0; seed < 20; seed++) {
      // Half of it starts as a peer would, so as to get past the first check.
      assertThat(untilClosed(peerPort, (seed % 2 == 0 ? "" : "HFLK\0\1") + garbage(seed)))
          .doesNotContain(show);
    }
  }

  @Test
  void aSecondProcessOnTheSameDataFolderIsRefused() throws Exception {
    long epoch = SITE.placement(show).epoch();

    assertThat(refusalOf(owner, "--port=" + (SITE.ports.spare() - 10)))
        .contains(owner.data().toString());

    SITE.cluster.awaitFullStrength();
    assertThat(SITE.placement(show).epoch()).isEqualTo(epoch);
  }

  @Test
  void aFolderFromAnotherClusterIsRefused() throws Exception {
    Path foreign = scratch.resolve("foreign");
    try (var other = new Site("foreign", "--nodes=3")) {
      Node namesake = other.cluster.node(owner.name());
      namesake.kill();
      Folders.copy(namesake.data(), foreign);
    }
    owner.kill();

    assertThat(refusalOf(owner, "--data=" + foreign)).contains("cluster");

    owner.start();
  }

  /** Runs a node's command with one more option, and returns what it said as it gave up. */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "\u00e9", "k\u00a0", "k\u001f", "\u000bk", "a\tb", "a\r\nIdempotency-Key: b"})
  void aKeyThatIsNotOneLineOfPrintableAsciiIsRefused(String key) throws IOException {
    String request =
        "DELETE /shows/%s/holds/%s HTTP/1.1\r\nConnection: close\r\nIdempotency-Key: %s\r\n\r\n"
            .formatted(show, hold, key);

    assertThat(untilClosed(owner.http().address().getPort(), request)).startsWith("HTTP/1.1 400");
  }

  @Test
  void onlyTheShowsOwnRefusalIsMarkedAsFinal() throws IOException {
    String request = "DELETE /shows/" + show + "/PATH HTTP/1.1\r\nConnection: close\r\n\r\n";
    int port = owner.http().address().getPort();

    assertThat(untilClosed(port, request.replace("PATH", "holds/none")))
        .contains(" 404 ", "holdfast-refusal: final");
    assertThat(untilClosed(port, request.replace("PATH", "no-such-route")))
        .contains(" 404 ")
        .doesNotContain("holdfast-refusal");

    String keyed = request.replace("Connection", "Idempotency-Key: final\r\nConnection");
    untilClosed(port, keyed.replace("PATH", "holds/none"));
    assertThat(untilClosed(port, keyed.replace("PATH", "holds/other")))
        .contains(" 422 ")
        .doesNotContain("holdfast-refusal");
  }

  private String refusalOf(Node node, String option) throws IOException, InterruptedException {
    var command = new ArrayList<>(node.command());
    command.add(option);
    Path output = scratch.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(Site.LIMIT.toSeconds(), TimeUnit.SECONDS)).as("it stops").isTrue();
      assertThat(process.exitValue()).isNotZero();
    } finally {
      process.destroyForcibly();
    }
    List<String> lines = Files.readAllLines(output);
    assertThat(lines)
        .as("a message, not a stack trace")
        .noneMatch(line -> line.startsWith("\tat "));
    return lines.getLast();
  }

  /** Sends bytes, and returns all that comes back. It throws if the connection is left open. */
  private static String untilClosed(int port, String bytes) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) Site.LIMIT.toMillis());
      try {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      } catch (SocketException reset) {
        return "";
      }
    }
  }

  private static String garbage(int seed) {
    var bytes = new byte[4096];
    new Random(seed).nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
