package dev.holdfast.coordinator.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.holdfast.coordinator.ensemble.Ensemble.Port;
import dev.holdfast.host.security.Authority;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Strangers who begin a handshake with members that have TLS, and never finish it. */
@Timeout(180)
class StrangersTest {
  private static final byte[] HEAD_OF_A_LONG_RECORD = {0x16, 3, 1, 0x3f, 0};
  private static final byte[] CANCEL_AND_CLOSE = {0x15, 3, 3, 0, 2, 1, 90, 0x15, 3, 3, 0, 2, 1, 0};
  private static final Duration DRIP = Duration.ofMillis(100);

  @TempDir Path folder;
  private final Set<Socket> strangers = ConcurrentHashMap.newKeySet();
  private Security security;
  private TestEnsemble ensemble;
  private Thread dripping;

  @BeforeEach
  void start() throws IOException {
    Path tls = folder.resolve("tls");
    security = Security.load(Authority.in(tls).issue(List.of("127.0.0.1"), Duration.ofDays(1)));
    ensemble = new TestEnsemble(folder, 3, security);
    dripping = Thread.ofPlatform().daemon().start(this::drip);
  }

  @AfterEach
  void stop() throws InterruptedException {
    dripping.interrupt();
    strangers.forEach(Handshakes::close);
    ensemble.close();
    // ZooKeeper keeps these for the whole process, and they name files that are about to go.
    System.getProperties()
        .keySet()
        .removeIf(key -> key.toString().matches("zookeeper.(ssl|authP).*"));
  }

  @Test
  void membersRejoinAndElectWhileStrangersDripIntoTheirElectionPorts() throws Exception {
    for (int id = 1; id <= 3; id++) {
      crowd(id, Port.ELECTION, 20);
    }
    for (int id = 1; id <= 3; id++) {
      ensemble.stop(id);
      ensemble.start(id);
      ensemble.awaitServing();
      crowd(id, Port.ELECTION, 20);
    }
  }

  @Test
  void aLeaderKeepsOnlySoManyStrangersAndNoneForLong() throws Exception {
    int follower = 0;
    for (int id = 1; id <= 3; id++) {
      try {
        crowd(id, Port.QUORUM, 2 * Handshakes.UNDER_WAY_MAX);
      } catch (ConnectException _) {
        follower = id;
      }
    }
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> strangers.size() <= Handshakes.UNDER_WAY_MAX);

    ensemble.stop(follower);
    ensemble.start(follower);
    ensemble.awaitServing();

    await().atMost(Duration.ofSeconds(60)).until(strangers::isEmpty);
  }

  @ParameterizedTest
  @EnumSource(names = {"CLIENT", "RECOVERY"})
  void aMemberGetsThroughAPortThatStrangersHaveFilled(Port port) throws Exception {
    int most = port == Port.CLIENT ? ClientPort.UNDER_WAY_MAX : Handshakes.UNDER_WAY_MAX;
    crowd(1, port, most + 50);
    // Sooner than their handshakes would time out.
    await().atMost(Duration.ofSeconds(6)).until(() -> strangers.size() <= most);

    try (var member =
        (SSLSocket) security.sockets().createSocket("127.0.0.1", ensemble.port(1, port))) {
      shakeHands(member);
    }
  }

  @Test
  void aStrangerWhoCancelsTheHandshakeIsNotTakenForAMember() throws Exception {
    var factory = ((Security.On) security).member().getServerSocketFactory();
    try (var listener = (SSLServerSocket) factory.createServerSocket(0);
        var stranger = new Socket(InetAddress.getLoopbackAddress(), listener.getLocalPort())) {
      listener.setNeedClientAuth(true);
      var admitted = new CompletableFuture<Socket>();
      new Handshakes(new Acquaintances()).begin(listener.accept(), admitted::complete);
      stranger.getOutputStream().write(CANCEL_AND_CLOSE);
      stranger.getInputStream().readAllBytes();

      assertThat(admitted).failsWithin(Duration.ofSeconds(1));
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aFloodOfStrangersDoesNotPushOutAMembersHandshake() throws Exception {
    try (var member =
        (SSLSocket) security.sockets().createSocket("127.0.0.1", ensemble.port(1, Port.RECOVERY))) {
      // They all come while the member's first bytes are on their way.
      crowd(1, Port.RECOVERY, Handshakes.UNDER_WAY_MAX + 1);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> strangers.size() <= Handshakes.UNDER_WAY_MAX);

      assertThatIOException().as("the known bug is gone").isThrownBy(() -> shakeHands(member));
    }
    Assumptions.abort("known bug: journal/bugs/a-flood-pushes-out-a-handshake.md");
  }

  /** A handshake that the other side cancels returns as if it had succeeded. */
  private static void shakeHands(SSLSocket member) throws IOException {
    member.startHandshake();
    assertThat(member.getSession().getPeerCertificates()).isNotEmpty();
  }

  private void crowd(int id, Port port, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      var socket = new Socket(InetAddress.getLoopbackAddress(), ensemble.port(id, port));
      socket.getOutputStream().write(HEAD_OF_A_LONG_RECORD);
      strangers.add(socket);
    }
  }

  private void drip() {
    try {
      while (true) {
        strangers.removeIf(StrangersTest::isDropped);
        Thread.sleep(DRIP);
      }
    } catch (InterruptedException _) {
      // The test is over.
    }
  }

  private static boolean isDropped(Socket socket) {
    try {
      socket.getOutputStream().write(1);
      return false;
    } catch (IOException _) {
      Handshakes.close(socket);
      return true;
    }
  }
}
