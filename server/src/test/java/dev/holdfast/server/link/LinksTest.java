package dev.holdfast.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.security.Authority;
import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.server.loop.Linger;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LinksTest {
  private static final NodeId B = new NodeId("b");
  private static final LinkTimings PATIENT = new LinkTimings(Duration.ofMillis(50), 9999, 9999);

  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void framesOfEverySizeArriveWholeAndInOrderFromANamedPeer() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    var random = new Random(1);
    var frames = new ArrayList<byte[]>();
    for (int size : new int[] {1, 2, 200, Packet.FULL_BYTES, 3, Network.FRAME_BYTES_MAX}) {
      frames.add(new byte[size]);
      random.nextBytes(frames.getLast());
      a.send("b", Lane.LIVE, frames.getLast());
    }

    for (byte[] frame : frames) {
      TestNode.Heard heard = b.next();
      assertThat(heard.from()).isEqualTo(a.self);
      assertThat(heard.frame()).isEqualTo(frame);
    }
  }

  @Test
  void lingeringFramesKeepTheirOrderAndLeaveWithoutCompanyToo() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    a.loop.linger(new Linger(Duration.ofMillis(1).toNanos(), () -> 100));
    for (int round = 0; round < 20; round++) {
      a.loop.execute(() -> a.links.sendLingering(B, "rider".getBytes(UTF_8)));
      a.send("b", "awaited");
      a.loop.execute(() -> a.links.sendLingering(B, "alone".getBytes(UTF_8)));

      assertThat(List.of(b.nextText(), b.nextText(), b.nextText()))
          .containsExactly("rider", "awaited", "alone");
    }
  }

  @Test
  void answersReturnOnTheConnectionThatTheQuestionCameBy() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.directory.put(B, InetSocketAddress.createUnresolved("localhost", b.address.getPort()));

    a.send("b", "question");
    assertThat(b.nextText()).isEqualTo("question");
    b.send("a", "answer");

    assertThat(a.nextText()).isEqualTo("answer");
  }

  @Test
  void aPeerIsNotHeardUntilItsJarIsRememberedWhicheverEndDials() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    b.knows(a);
    b.unknownJars.add("jar of a");

    a.send("b", "too early");
    assertThat(a.nextClosed()).isEqualTo("b");
    b.send("a", "too early");
    assertThat(b.nextClosed()).isEqualTo("a");
    assertThat(a.nextClosed()).isEqualTo("b");

    b.unknownJars.clear();
    a.send("b", "known");
    assertThat(b.nextText()).isEqualTo("known");
    assertThat(a.heard).isEmpty();
    assertThat(b.links.connectionsRejected()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsAFrameTakenUntilAllThatItsSenderRemembersIsSaved(boolean canSave) throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    b.unknownJars.add("a third node's");
    a.send("b", "before");
    assertThat(b.nextText()).isEqualTo("before");

    a.remembers("a third node's");
    a.send("b", "first");
    a.send("b", "second");
    assertThat(b.saving.poll(30, TimeUnit.SECONDS)).asString(UTF_8).isEqualTo("a third node's");
    assertThat(b.loop.ask(b.heard::size).join()).isZero();
    b.savesSucceed.add(canSave);

    if (canSave) {
      a.send("b", "third");
      assertThat(List.of(b.nextText(), b.nextText(), b.nextText()))
          .containsExactly("first", "second", "third");
      assertThat(b.closed).isEmpty();
    } else {
      assertThat(b.nextClosed()).isEqualTo("a");
      assertThat(b.heard).isEmpty();
    }
  }

  @Test
  void eachLaneHasAConnectionOfItsOwn() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    Wiretap tap = tap(a, b);
    a.send("b", Lane.REPAIR, "bulk".getBytes(UTF_8));
    b.next();

    tap.silence();
    a.send("b", Lane.REPAIR, "stuck".getBytes(UTF_8));
    a.send("b", "live");

    assertThat(b.nextText()).isEqualTo("live");
  }

  @Test
  void aFrameThatHasBegunToArriveShowsThatItsSenderIsAlive() throws Exception {
    var timeless = new LinkTimings(Duration.ofHours(1), 9999, 9999);
    TestNode a = node("a", timeless);
    TestNode b = node("b", timeless);
    Wiretap tap = tap(a, b);
    a.send("b", "whole");
    b.next();
    assertThat(b.isReceivingFrom(a)).isFalse();

    tap.silenceAfter(100_000);
    a.send("b", Lane.LIVE, new byte[1 << 20]);

    await().atMost(Duration.ofSeconds(60)).until(() -> b.isReceivingFrom(a));
  }

  @Test
  void butNotOnceItsBytesHaveStopped() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    Wiretap tap = tap(a, b);

    tap.silenceAfter(100_000);
    a.send("b", Lane.LIVE, new byte[1 << 20]);

    await()
        .atMost(Duration.ofSeconds(60))
        .during(Duration.ofSeconds(1))
        .until(() -> !b.isReceivingFrom(a));
  }

  @Test
  void aPeerThatStopsIsReportedAndItsNextRunIsReached() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    a.send("b", "first");
    b.next();

    b.close();
    assertThat(a.nextClosed()).as("closed").isEqualTo("b");
    a.send("b", "nobody is there");
    assertThat(a.nextClosed()).as("refused").isEqualTo("b");

    TestNode again = keep(new TestNode(TestNode.CLUSTER, "b", 2, PATIENT));
    a.knows(again);
    a.send("b", "second");
    assertThat(again.nextText()).isEqualTo("second");
  }

  @Test
  void aNewRunDisplacesAConnectionToTheOldOneThatStillLooksOpen() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode old = node("b", PATIENT);
    Wiretap tap = tap(a, old);
    a.send("b", "first");
    old.next();
    tap.silence();

    TestNode fresh = keep(new TestNode(TestNode.CLUSTER, "b", 2, PATIENT));
    fresh.knows(a);
    fresh.send("a", "I am back");
    a.next();
    a.send("b", "welcome");

    assertThat(fresh.nextText()).isEqualTo("welcome");
  }

  @Test
  void aConnectionThatDiesInSilenceIsDroppedAndDialledAgain() throws Exception {
    TestNode a = node("a", new LinkTimings(Duration.ofMillis(50), 40, 9999));
    TestNode b = node("b", PATIENT);
    Wiretap tap = tap(a, b);
    a.send("b", "before");
    b.next();

    tap.silence();
    assertThat(a.nextClosed()).isEqualTo("b");
    a.send("b", "after");

    assertThat(b.nextText()).isEqualTo("after");
  }

  @Test
  void anUnusedConnectionClosesWithoutAlarmOrLoss() throws Exception {
    var hasty = new LinkTimings(Duration.ofMillis(2), 99_999, 1);
    TestNode a = node("a", hasty);
    TestNode b = node("b", hasty);
    Wiretap tap = tap(a, b);
    b.knows(a);
    var random = new Random(2);

    for (int i = 0; i < 150; i++) {
      a.send("b", "to b");
      b.send("a", "to a");
      Thread.sleep(random.nextInt(10));
    }

    await().until(() -> a.heard.size() == 150 && b.heard.size() == 150 && tap.open.get() == 0);
    assertThat(tap.accepted).hasValueGreaterThan(1);
    assertThat(a.closed).isEmpty();
    assertThat(b.closed).isEmpty();
  }

  @Test
  void aFewLargeAppendsLeaveRoomForAnswers() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    Wiretap tap = tap(a, b);
    a.send("b", "open");
    b.next();
    tap.silence();
    Supplier<Boolean> roomAfterSixAppends =
        () -> {
          for (int i = 0; i < 6; i++) {
            a.links.send(B, Lane.LIVE, new byte[1 << 20]);
          }
          return a.links.hasRoom(B);
        };

    assertThat(
            a.loop.ask(() -> List.of(roomAfterSixAppends.get(), roomAfterSixAppends.get())).get())
        .containsExactly(true, false);
  }

  @Test
  void replicationStillHasRoomOnALinkThatOtherTrafficHasFilled() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    Wiretap tap = tap(a, b);
    a.send("b", "open");
    b.next();
    tap.silence();
    byte[] forwarded = new byte[1 << 20];
    forwarded[0] = 1;

    List<Long> dropped =
        a.loop
            .ask(() -> {
              for (int i = 0; i < 30; i++) {
                a.links.send(B, Lane.LIVE, forwarded);
              }
              long before = a.links.framesDropped();
              a.links.send(B, Lane.LIVE, new byte[1 << 20]);
              return List.of(before, a.links.framesDropped());
            })
            .get();

    assertThat(dropped).containsExactly(6L, 6L);
    assertThat(a.loop.ask(() -> a.links.hasRoom(B)).get()).isFalse();
  }

  @Test
  void aNodeOfAnotherClusterOrAnotherNameIsRefused() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode foreign = keep(new TestNode("another cluster", "b", 1, PATIENT));
    TestNode c = node("c", PATIENT);

    for (TestNode wrong : List.of(foreign, c)) {
      a.directory.put(B, wrong.address);
      a.send("b", "for b only");

      assertThat(a.nextClosed()).isEqualTo("b");
      assertThat(wrong.heard).isEmpty();
      assertThat(wrong.links.connectionsRejected()).isEqualTo(1);
    }
  }

  @Test
  void aFrameThatItsProtocolFindsMalformedClosesTheConnection() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);

    a.send("b", TestNode.MALFORMED);

    assertThat(a.nextClosed()).isEqualTo("b");
    assertThat(b.heard).isEmpty();
  }

  @Test
  void garbageAndSilentStrangersAreShownOutAndDisturbNoLink() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", new LinkTimings(Duration.ofMillis(50), 40, 9999));
    a.knows(b);
    a.send("b", "before");
    b.next();

    String preamble = "HFLK" + ("\0" + (char) Build.CURRENT.links().newest()).repeat(2);
    for (String said :
        List.of("GET / HTTP/1.1\r\n\r\n", "HFLK\0\1", preamble + "x".repeat(99), "")) {
      try (var stranger = new Socket(b.address.getAddress(), b.address.getPort())) {
        stranger.getOutputStream().write(said.getBytes(UTF_8));
        assertThat(readOrReset(stranger)).isEqualTo(-1);
      }
    }

    a.send("b", "after");
    assertThat(b.nextText()).isEqualTo("after");
    assertThat(b.closed).isEmpty();
  }

  @Test
  void aCrowdOfSilentStrangersHoldsFewDescriptorsAndKeepsNoPeerOut() throws Exception {
    TestNode a = node("a", PATIENT);
    TestNode b = node("b", PATIENT);
    a.knows(b);
    a.send("b", "before");
    b.next();
    var strangers = new ArrayList<Socket>();
    for (int i = 0; i < 300; i++) {
      strangers.add(new Socket(b.address.getAddress(), b.address.getPort()));
      opened.add(strangers.getLast());
    }

    for (Socket oldest : strangers.subList(0, 300 - 256)) {
      oldest.setSoTimeout(30_000);
      assertThat(readOrReset(oldest)).isEqualTo(-1);
    }
    TestNode c = node("c", PATIENT);
    c.knows(b);
    c.send("b", "new");
    assertThat(b.nextText()).isEqualTo("new");
    assertThat(b.closed).isEmpty();
  }

  @Test
  void onlyMembersOfOneAuthorityGetAFrameAcross(@TempDir Path folder) throws Exception {
    Security member = Security.load(issue(folder.resolve("ours")));
    Path foreign = issue(folder.resolve("theirs"));
    // The impostor believes us, so only our end can refuse.
    Files.writeString(
        foreign.resolve("ca.pem"),
        Files.readString(folder.resolve("ours/ca.pem")),
        StandardOpenOption.APPEND);
    TestNode b = keep(new TestNode(TestNode.CLUSTER, "b", 1, PATIENT, member));

    for (Security stranger : List.of(Security.OFF, Security.load(foreign))) {
      TestNode a = keep(new TestNode(TestNode.CLUSTER, "a", 1, PATIENT, stranger));
      a.knows(b);
      a.send("b", "from a stranger");
      assertThat(a.nextClosed()).isEqualTo("b");
      b.knows(a);
      b.send("a", "to a stranger");
      assertThat(b.nextClosed()).isEqualTo("a");
      assertThat(a.heard).isEmpty();
    }

    TestNode c = keep(new TestNode(TestNode.CLUSTER, "c", 1, PATIENT, member));
    c.knows(b);
    c.send("b", "from a member");
    assertThat(b.nextText()).isEqualTo("from a member");
    assertThat(b.links.connectionsRejected()).isPositive();
  }

  private static Path issue(Path authority) throws IOException {
    return Authority.in(authority).issue(List.of("localhost"), Duration.ofDays(1));
  }

  private static int readOrReset(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read();
    } catch (SocketException reset) {
      return -1;
    }
  }

  private TestNode node(String name, LinkTimings timings) throws IOException {
    return keep(new TestNode(TestNode.CLUSTER, name, 1, timings));
  }

  private Wiretap tap(TestNode from, TestNode to) throws IOException {
    Wiretap tap = keep(new Wiretap(to.address));
    from.directory.put(to.self.node(), tap.address());
    return tap;
  }

  private <T extends AutoCloseable> T keep(T resource) {
    opened.add(resource);
    return resource;
  }
}
