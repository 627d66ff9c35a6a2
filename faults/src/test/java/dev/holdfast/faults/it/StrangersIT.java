package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.read;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.bulky.Bulky;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strangers try to exhaust nodes that have 256 MB of heap. None may stop, or stay unwell. */
class StrangersIT {
  /** More than such a heap could hold, if each kept a request's head. */
  private static final int CROWD = 17_000;

  private static final Duration TIME_TO_TAKE_EFFECT = Duration.ofSeconds(2);
  private static final String SMALL_GET = "GET /books/a/1 HTTP/1.1\r\n";

  @SuppressWarnings("StringConcatToTextBlock") // HTTP ends its lines with CRLF.
  private static final String UPGRADE =
      "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
          + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

  @AutoClose private static Site site;

  private final List<Socket> strangers = new ArrayList<>();
  private Node target;

  @BeforeAll
  static void start() throws IOException {
    assumeTrue(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > CROWD + 1000,
        "the limit on open files is too low for the crowd");
    site = new Site("strangers", "--nodes=3", "--heap=256m", "--app=" + Jars.of(Bulky.class));
  }

  @BeforeEach
  void chooseATarget() {
    site.restore();
    target = site.node(0);
  }

  @AfterEach
  void everyNodeRecoversWhenTheStrangersLeave() throws IOException {
    for (Socket stranger : strangers) {
      stranger.close();
    }
    expectAllRunning();
    site.cluster.nodes().forEach(node -> read(node, "/books/a/1000000"));
  }

  @Test
  void halfSentRequests() throws IOException {
    String half = SMALL_GET + ("A: " + "x".repeat(70) + "\r\n").repeat(95);
    connect(CROWD, _ -> half);

    expectService();
  }

  @Test
  void idleConnectionsThatHaveSentOneLargeHeader() throws IOException {
    String request = SMALL_GET + "A: " + "x".repeat(15_000) + "\r\n\r\n";
    connect(CROWD, _ -> request);

    expectService();
  }

  @ParameterizedTest
  @CsvSource({"4, 1000, 1000000", "400, 20, 7000000"})
  void pipelinedReadsOfManyObjectsWithLargeReplies(int connections, int depth, int bytes)
      throws IOException {
    connect(
        connections,
        n ->
            IntStream.range(n * depth, (n + 1) * depth)
                .mapToObj(id -> "GET /books/b%d/%d HTTP/1.1\r\n\r\n".formatted(id, bytes))
                .collect(joining()));

    expectService();
  }

  @Test
  void watchersOfManyLargeViewsWhileTheOtherNodesArePaused() throws IOException {
    site.allBut(target).forEach(Member::pause);
    connect(4000, n -> "GET /books/w" + n + " HTTP/1.1\r\n" + UPGRADE);
    Time.sleep(TIME_TO_TAKE_EFFECT);
    site.allBut(target).forEach(Member::resume);

    expectService();
  }

  @Test
  void questionsOnTheAdminPortThatWaitForPausedNodesDoNotPileUp() {
    site.allBut(target).forEach(Member::pause);
    var answers =
        IntStream.range(0, 200)
            .mapToObj(_ -> target.admin().send(Call.get("/cluster"), Site.LIMIT))
            .toList();
    List<Integer> statuses = answers.stream().map(answer -> answer.join().status()).toList();
    site.allBut(target).forEach(Member::resume);

    assertThat(statuses).contains(429);
  }

  /** Each of so many strangers says its piece, stays connected, and never reads. */
  private void connect(int count, IntFunction<String> said) throws IOException {
    int port = target.http().address().getPort();
    for (int n = 0; n < count; n++) {
      var stranger = new Socket();
      strangers.add(stranger);
      stranger.setSoLinger(true, 0); // Or the crowd's ports would be unusable for a minute.
      stranger.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      try {
        stranger.getOutputStream().write(said.apply(n).getBytes(US_ASCII));
      } catch (IOException shownOut) {
        stranger.close();
      }
    }
  }

  private void expectService() {
    Time.sleep(TIME_TO_TAKE_EFFECT);
    expectAllRunning();
    read(target, "/books/a/1");
  }

  private static void expectAllRunning() {
    assertThat(site.cluster.nodes()).allMatch(Member::isRunning, "is running");
  }
}
