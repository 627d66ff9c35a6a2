package dev.holdfast.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

/** Against an admin port that carries the first order out, and hangs up without a reply. */
@ResourceLock(Resources.SYSTEM_OUT)
class AcceptLossCommandTest {
  private final AtomicBoolean accepted = new AtomicBoolean();
  private volatile String earlierLosses = "";
  private volatile boolean neverReplies;
  private HttpServer port;

  @BeforeEach
  void listen() throws IOException {
    port = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    port.createContext("/", this::answer);
    port.start();
  }

  @AfterEach
  void stop() {
    port.stop(0);
  }

  @Test
  void aLossIsReportedThoughTheReplyToItsOrderWasLost() throws Exception {
    assertThat(run()).contains("The loss is accepted for 2 shards", "Those start empty");
    assertThat(run()).contains("accepted earlier for 2 shards");
  }

  @Test
  void theOperatorIsWarnedThatAnOldDisksMessagesMayNeverBeHandled() throws Exception {
    assertThat(run()).contains("old disk", "may never be handled");
  }

  @Test
  void aShardsSecondLossIsNotTakenForItsFirst() throws Exception {
    earlierLosses = "{'shard':0,'epoch':2},{'shard':1,'epoch':3}";

    assertThat(run()).contains("The loss is accepted for shard 0").doesNotContain("start empty");
  }

  @Test
  void anOrderThatGetsNoReplyAtAllIsNotSaidToHaveDoneNothing() {
    neverReplies = true;

    assertThatThrownBy(this::run).hasMessageContaining("any loss that was accepted all the same");
  }

  private String run() throws Exception {
    var command = new AcceptLossCommand();
    command.accepted = true;
    command.report = new Report();
    command.admin = new AdminPort();
    command.admin.addresses = List.of(port.getAddress(), port.getAddress());
    var said = new ByteArrayOutputStream();
    PrintStream out = System.out;
    System.setOut(new PrintStream(said, true, UTF_8));
    try {
      assertThat(command.call()).isZero();
    } finally {
      System.setOut(out);
    }
    return said.toString(UTF_8);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (!path.equals("/accept-loss") || (accepted.getAndSet(true) && !neverReplies)) {
        byte[] body = bodyOf(path).replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private String bodyOf(String path) {
    return switch (path) {
      case "/accept-loss" -> "{'shards':[],'empty':[]}";
      case "/losses" ->
          accepted.get()
              ? "{'accepted':[{'shard':0,'epoch':4},{'shard':1,'epoch':3}],'withoutCopy':[]}"
              : "{'accepted':[" + earlierLosses + "],'withoutCopy':[1]}";
      case "/restore" ->
          "{'cluster':'c','backup':'','sealed':[],'open':[],'emptied':[],'emptiedByLastLoss':[]}";
      default ->
          "{'nodes':[],'coordinatorUp':true,'shards':2,'underReplicatedShards':0,"
              + "'unservedShards':0,'troubles':[],'shardsWithAcceptedLoss':[]}";
    };
  }
}
