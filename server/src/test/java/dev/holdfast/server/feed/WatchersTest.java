package dev.holdfast.server.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Application;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Headers;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.codec.Codec;
import dev.holdfast.host.security.Tls;
import dev.holdfast.replication.Settings;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.serving.feed.Feeds;
import dev.holdfast.runtime.serving.feed.Lineage;
import dev.holdfast.runtime.serving.feed.ObjectFeed;
import dev.holdfast.runtime.serving.feed.RecentChanges.Run;
import dev.holdfast.runtime.serving.feed.ViewSource;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import dev.holdfast.runtime.state.SchemaNumber;
import dev.holdfast.server.http.HttpLimits;
import dev.holdfast.server.http.HttpServer;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.metrics.Outcomes;
import dev.holdfast.server.process.HeapBudget;
import dev.holdfast.server.process.SocketBudget;
import dev.holdfast.server.socket.SocketServer;
import dev.holdfast.server.turn.FeedTimeLimit;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets, in front of a node that owns the one object and saves each write at once. */
@Timeout(120)
class WatchersTest {
  /** A sign, which shows whatever was last written on it. */
  private static final Feed<String, String> SIGN =
      Feed.json("sign", String.class, String.class, (_, text) -> painted(text));

  private static final String SLOWLY = "slowly";

  private static final ObjectAddress OBJECT = new ObjectAddress("sign", "s");
  private static final Duration LONG = Duration.ofMinutes(5);

  @SuppressWarnings("StringConcatToTextBlock") // HTTP ends its lines with CRLF.
  private static final String UPGRADE =
      "Connection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\nSec-WebSocket-Version: 13\r\n"
          + "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n";

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Loop loop = new Loop("node");
  private ObjectFeed<String, String> sign;
  private String shown = "";
  private int viewBytesMax = 256 << 20;
  private final SocketBudget allSockets = new SocketBudget(2000);
  private final SocketBudget sockets = allSockets.part(2000);
  private Optional<CallerCheck> callerCheck = Optional.empty();
  private volatile boolean isShortOfCpu;
  private Watchers watchers;
  private HttpServer server;

  @AfterEach
  void closeAll() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
    loop.close();
  }

  @Test
  void theHandshakeMatchesTheExampleInTheStandard() throws Exception {
    start();
    assertThat(new Client(UPGRADE).head).contains(" 101 ", "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
  }

  @Test
  void aRevokedTokenLosesItsWatchAndAnotherKeepsIts() throws Exception {
    var valid = new CopyOnWriteArraySet<>(List.of("ann", "bob"));
    callerCheck = Optional.of(new CallerCheck(it -> it.header("token").filter(valid::contains)));
    start();
    var ann = new Client(UPGRADE + "Token: ann\r\n");
    var bob = new Client(UPGRADE + "Token: bob\r\n");
    ann.read(Frames.TEXT);
    bob.read(Frames.TEXT);

    valid.remove("bob");

    assertThat(bob.in.readAllBytes()).containsExactly(0x80 | Frames.CLOSE, 2, 1008 >> 8, 1008);
    write("news");
    assertThat(ann.read(Frames.TEXT)).contains("news");
    await().until(() -> watchers.connected() == 1);
  }

  @Test
  void aRevokedTokenLosesItsTwoWaySocketToo() throws Exception {
    var valid = new CopyOnWriteArraySet<>(List.of("bob"));
    callerCheck = Optional.of(new CallerCheck(it -> it.header("token").filter(valid::contains)));
    start();
    var bob = new Client("/rooms/r", UPGRADE + "Token: bob\r\n");
    assertThat(bob.head).contains(" 101 ");

    valid.remove("bob");

    assertThat(bob.in.readUnsignedByte()).isEqualTo(0x80 | Frames.CLOSE);
    bob.in.skipNBytes(1);
    assertThat(bob.in.readUnsignedShort()).isEqualTo(1008);
  }

  @Test
  void watchersAndWaitingClientsShareTheirPlaces() throws Exception {
    start();
    int free = watchers.free();
    watching();
    assertThat(watchers.free()).isEqualTo(free - 1);

    watchers.addWaiting(free - 1);
    assertThat(new Client(UPGRADE).head).contains(" 429 ");
    watchers.addWaiting(-1);
    assertThat(new Client(UPGRADE).head).contains(" 101 ");
  }

  @Test
  void aNodeAgreesToItsOwnProtocolAlone() throws Exception {
    start();
    assertThat(new Client(UPGRADE + "Sec-WebSocket-Protocol: other\r\n").head)
        .doesNotContain("-Protocol");
    assertThat(new Client(UPGRADE + "Sec-WebSocket-Protocol: other, holdfast\r\n").head)
        .contains(" 101 ", "Sec-WebSocket-Protocol: holdfast\r\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200, 70_000, 900_000})
  void everyWatcherGetsTheViewAndThenEachChange(int length) throws Exception {
    start();
    var clients = new ArrayList<Client>();
    for (int i = 0; i < 30; i++) {
      clients.add(watching());
    }

    write("a".repeat(length));

    for (Client client : clients) {
      assertThat(client.read(Frames.TEXT))
          .isEqualTo("{\"from\":0,\"version\":1,\"changes\":[\"" + "a".repeat(length) + "\"]}");
    }
  }

  @Test
  void aNodeThatIsShortOfCpuSendsEveryChangeInFewerMessagesAndThenHeartbeats() throws Exception {
    isShortOfCpu = true;
    start();
    var client = new Client("/sign?token=t&heartbeat=true", UPGRADE);
    client.read(Frames.TEXT);
    long startNanos = System.nanoTime();

    int messages = 40;
    for (int version = 1; version <= messages; version++) {
      write("a");
      assertThat(client.read(Frames.TEXT))
          .isEqualTo(
              "{\"from\":%d,\"version\":%d,\"changes\":[\"a\"]}".formatted(version - 1, version));
    }

    // A slow machine only adds to the time.
    assertThat(System.nanoTime() - startNanos)
        .isGreaterThan((messages - 2L) * Pusher.STRETCH_WHILE_SHORT * Cohorts.GAP_NANOS_MIN);
    assertThat(client.read(Frames.TEXT)).isEmpty();
  }

  @Test
  void andGivesANewcomerALargeView() throws Exception {
    isShortOfCpu = true;
    start();
    write("a".repeat(900_000));

    assertThat(new Client(UPGRADE).read(Frames.TEXT))
        .isEqualTo("{\"version\":1,\"view\":\"" + "a".repeat(900_000) + "\"}");
  }

  @Test
  void slowFoldsThatHaveQueuedUpDoNotShareOneTimeLimit() throws Exception {
    start();
    var client = watching();

    for (int i = 0; i < 15; i++) {
      write(SLOWLY);
      Thread.sleep(20);
    }

    await().atMost(LONG).until(() -> client.read(Frames.TEXT).contains("\"version\":15,"));
  }

  /** To fold all of these would take longer than the test may. */
  @Test
  void aBurstThatOutrunsItsFoldsIsSkippedByAWholeView() throws Exception {
    start();
    var client = watching();

    for (int i = 0; i < 1_000; i++) {
      write(SLOWLY);
    }

    await().atMost(LONG).until(() -> client.read(Frames.TEXT).contains("\"version\":1000,"));
  }

  @Test
  void aReaderThatStopsDelaysNoOneAndSkipsWhatItMissed() throws Exception {
    start();
    Client stopped = watching();
    Client reading = watching();
    for (int version = 1; version <= 40; version++) {
      write("a".repeat(200_000));
      assertThat(reading.read(Frames.TEXT)).contains("\"version\":" + version + ",");
    }

    var received = new ArrayList<String>();
    do {
      received.add(stopped.read(Frames.TEXT).substring(0, 30));
    } while (!received.getLast().contains("\"version\":40,"));

    assertThat(received).hasSizeLessThan(10).last().asString().contains("\"view\"");
  }

  @Test
  void aReaderThatPinsTooMuchMemoryIsDisconnected() throws Exception {
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 100_000, LONG, Duration.ZERO, LONG));
    watching();

    write("a".repeat(900_000));

    await().until(() -> watchers.connected() == 0);
    assertThat(watchers.counters().evictions().sum()).isEqualTo(1);
  }

  @Test
  void aViewThatIsLargerThanTheBoundOnPinnedMemoryReachesAWatcherThatReads() throws Exception {
    shown = "a".repeat(4_000_000);
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 100_000, LONG, LONG, LONG));
    var client = new Client(UPGRADE);

    await().until(() -> watchers.counters().skips().sum() + evictions() > 0);

    assertThat(client.read(Frames.TEXT).length()).isGreaterThan(shown.length());
  }

  @Test
  void aWatcherThatKeepsReadingMayTakeLongerOverOneMessageThanItMayStall() throws Exception {
    shown = "a".repeat(8_000_000);
    Duration stall = Duration.ofSeconds(4);
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 32 << 20, stall, LONG, LONG));
    var client = new Client(UPGRADE);

    for (int i = 0; i < 100; i++) {
      client.in.skipNBytes(shown.length() / 100);
      Thread.sleep(stall.dividedBy(70));
    }

    assertThat(evictions()).isZero();
  }

  @Test
  void allWhoWaitedForRoomShareOneViewThatIsNewEnoughForEach() throws Exception {
    shown = "a".repeat(900_000);
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 100_000, LONG, LONG, LONG));
    var first = new Client(UPGRADE);
    await().until(() -> first.in.available() > 0);
    write("b".repeat(900_000));
    var second = new Client(UPGRADE);
    var third = new Client(UPGRADE);

    first.socket.close();

    // Neither reads, so whichever is served first fills the room.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> second.in.available() > 0 && third.in.available() > 0);
    assertThat(third.read(Frames.TEXT)).startsWith("{\"version\":1,\"view\":\"b");
  }

  @Test
  void watchersBeyondTheLimitAreRefusedUntilOneLeaves() throws Exception {
    start(new FeedLimits(1, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, LONG));
    Client first = watching();
    assertThat(new Client(UPGRADE).head).contains(" 429 ", "retry-after");

    first.socket.close();

    await().until(() -> watchers.connected() == 0);
    watching();
  }

  @Test
  void aWatcherIsRefusedWhileCallsHaveNearlyAllSocketsButNotWhileIdleClientsHave()
      throws Exception {
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, LONG));
    while (allSockets.hasRoomForCall()) {
      allSockets.take();
    }
    assertThat(new Client(UPGRADE).head).contains(" 429 ");

    for (int i = 0; i < allSockets.max() / 2; i++) {
      allSockets.giveBack();
      sockets.take();
    }
    watching();
  }

  @Test
  void aWatcherThatAnswersNoPingLosesItsPlaceOnceOthersAreRefused() throws Exception {
    start(new FeedLimits(2, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, LONG));
    Client silent = watching();
    Client alive = watching();

    assertThat(new Client(UPGRADE).head).contains(" 429 ");
    alive.read(Frames.PING);
    alive.send(0x80 | Frames.PONG, 0x80, 0, 0, 0, 0);
    silent.read(Frames.PING);
    silent.read(Frames.CLOSE);

    alive.read(Frames.PING); // It is asked again, where the other was closed.
    await().until(() -> watchers.connected() < 2);
    watching();
  }

  @Test
  void oneStrangerWhoAnswersPingsCannotKeepEveryPlace() throws Exception {
    start(new FeedLimits(2, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, LONG));
    List<Client> strangers = List.of(watching(), watching());
    assertThat(new Client(UPGRADE).head).contains(" 429 ");
    for (Client stranger : strangers) {
      stranger.read(Frames.PING);
      stranger.send(0x80 | Frames.PONG, 0x80, 0, 0, 0, 0);
    }
    // By the second ping, those who had not answered the first would have been closed.
    for (Client stranger : strangers) {
      stranger.read(Frames.PING);
      stranger.send(0x80 | Frames.PONG, 0x80, 0, 0, 0, 0);
    }

    assertThat(new Client(UPGRADE).head).as("the stranger again").contains(" 429 ");
    assertThat(new Client(UPGRADE + "X-Forwarded-For: 192.0.2.7\r\n").head).contains(" 101 ");
    assertThat(strangers.getLast().in.readAllBytes())
        .endsWith(0x80 | Frames.CLOSE, 2, 1013 >> 8, 1013);
    await().until(() -> watchers.connected() <= 2);
  }

  @Test
  void aWatcherIsToldThatItsViewIsTooLarge() throws Exception {
    shown = "\1".repeat(6 << 20);
    viewBytesMax = 64 << 20;
    start();

    byte[] sent = new Client(UPGRADE).in.readAllBytes();

    assertThat(sent).startsWith(0x80 | Frames.CLOSE, sent.length - 2, 1011 >> 8, 1011);
    assertThat(sent).asString(UTF_8).endsWith("bytes, and this node's heap allows 33554432.");
  }

  @Test
  void aStoppingNodeSaysThatItIsGoingAway() throws Exception {
    start();
    Client watcher = watching();

    watchers.close();

    assertThat(watcher.in.readAllBytes()).containsExactly(0x80 | Frames.CLOSE, 2, 1001 >> 8, 1001);
  }

  @Test
  void aSlowWatcherWhosePingWaitsBehindItsMessagesKeepsItsPlace() throws Exception {
    shown = "a".repeat(30_000);
    start(new FeedLimits(2, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, LONG));
    var slow = new Client(UPGRADE);
    await().until(() -> slow.in.available() > 30_000);
    write("");
    await().until(() -> watchers.counters().messages().sum() == 2);
    var silent = new Client(UPGRADE);

    assertThat(new Client(UPGRADE).head).contains(" 429 ");
    silent.in.readAllBytes();

    assertThat(evictions()).isOne();
  }

  @Test
  void aQuietConnectionIsPinged() throws Exception {
    start(new FeedLimits(9, 1, Duration.ofMillis(150), 1 << 20, LONG, LONG, Duration.ofMillis(1)));
    assertThat(watching().read(Frames.PING)).isEmpty();
  }

  @Test
  void onlyAWatcherThatAsksGetsHeartbeats() throws Exception {
    start();
    Client plain = watching();
    var asking = new Client("/sign?token=t&heartbeat=true", UPGRADE);
    assertThat(asking.read(Frames.TEXT)).contains("view");

    assertThat(asking.read(Frames.TEXT)).isEmpty();
    write("a");

    assertThat(plain.read(Frames.TEXT)).contains("changes");
  }

  @Test
  void andGetsThemThoughItKeepsPinging() throws Exception {
    start();
    var asking = new Client("/sign?token=t&heartbeat=true", UPGRADE);
    asking.read(Frames.TEXT);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          asking.send(0x80 | Frames.PING, 0x80, 0, 0, 0, 0);
          return asking.in.readUnsignedShort() >> 8 == (0x80 | Frames.TEXT);
        });
  }

  @Test
  void aWatcherThatAsksToSpeakFirstGetsNothingUntilItHas() throws Exception {
    start();
    Client plain = watching();
    var asking = new Client(UPGRADE + "Holdfast-Speaks-First: true\r\n");
    write("a");
    plain.read(Frames.TEXT);
    assertThat(new Client(UPGRADE).read(Frames.TEXT)).contains("view");
    assertThat(asking.in.available()).isZero();

    asking.send(0x80 | Frames.TEXT, 0x80, 0, 0, 0, 0);

    assertThat(asking.read(Frames.TEXT)).contains("view");
    write("b");
    assertThat(asking.read(Frames.TEXT)).contains("changes");
  }

  @Test
  void aPingIsAnsweredAndSoIsAClose() throws Exception {
    start();
    Client client = watching();

    client.send(0x80 | Frames.PING, 0x82, 0, 0, 0, 0, 'h', 'i');
    assertThat(client.read(Frames.PONG)).isEqualTo("hi");

    client.send(0x80 | Frames.CLOSE, 0x80, 0, 0, 0, 0);
    client.read(Frames.CLOSE);
    assertThat(client.in.read()).isEqualTo(-1);
  }

  @Test
  void aWatcherThatSendsAMessageIsToldThatNobodyReadsIt() throws Exception {
    start();
    Client client = watching();

    client.send(0x80 | Frames.TEXT, 0x82, 0, 0, 0, 0, 'h', 'i');

    client.read(Frames.CLOSE);
    await().until(() -> watchers.connected() == 0);
  }

  @Test
  void aClientThatAnnouncesAHugeFrameIsDisconnected() throws Exception {
    start();
    Client client = watching();

    client.send(0x80 | Frames.BINARY, 0xFE, 0xFF, 0xFF, 0, 0, 0, 0);

    client.read(Frames.CLOSE);
    await().until(() -> watchers.connected() == 0);
  }

  @Test
  void nothingToWatchIsA404AndAPlainGetIsA400() throws Exception {
    shown = null;
    start();

    assertThat(new Client(UPGRADE).head).contains(" 404 ", "application/problem+json");
    assertThat(new Client("").head).contains(" 400 ");
  }

  @Test
  void aClientOfAnotherVersionIsToldWhichToUse() throws Exception {
    start();

    assertThat(new Client(UPGRADE.replace("Version: 13", "Version: 8")).head)
        .contains(" 400 ")
        .containsIgnoringCase("Sec-WebSocket-Version: 13\r\n");
  }

  private static String painted(String text) {
    if (text.equals(SLOWLY)) {
      LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
    }
    return text;
  }

  private void start() throws IOException {
    start(new FeedLimits(100, 2, Duration.ofMillis(150), 32 << 20, LONG, LONG, LONG));
  }

  private void start(FeedLimits limits) throws IOException {
    var feeds =
        new Feeds(
            new NodeId("only"),
            () -> 0,
            new ShardMap(1),
            null, // A node's pushes to itself need no network.
            new RealClock(),
            (probe, reply) -> reply.accept(sign.answer(probe, 0)),
            viewBytesMax,
            1,
            new FeedTimeLimit(() -> {}, new Outcomes()));
    sign =
        new ObjectFeed<>(
            OBJECT,
            SIGN,
            ViewSource.of(() -> Optional.ofNullable(shown)),
            new Lineage(0, 0, 0, 0, Codec.of(String.class).schema()),
            new ObjectFeed.Stored(
                new Tally(),
                new Tally(),
                new Forgetful(),
                new FixedNumber(0),
                () -> Integer.MAX_VALUE),
            Output::release,
            feeds.subscribers(),
            new RealClock());
    loop.every(Settings.TICK_NANOS, feeds::tick);
    watchers =
        new Watchers(
            limits,
            sockets,
            callerCheck,
            Duration.ofSeconds(4),
            () -> isShortOfCpu,
            (to, joiner) -> loop.execute(() -> feeds.watch(to.object(), () -> SIGN, joiner)));
    opened.push(watchers);
    var twoWay =
        new SocketServer(
            loop, (_, client) -> new Mute(client), watchers, HeapBudget.ofThisProcess());
    opened.push(twoWay);
    server =
        new HttpServer(
            "test",
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Tls.OFF,
            1,
            HttpLimits.forClients(sockets, 256 << 20),
            _ -> exchange -> twoWay.upgrade(exchange, routeOf(exchange.target())));
    opened.push(server);
  }

  private static Routed.Upgrade routeOf(String target) {
    Application rooms =
        app ->
            app.type("room", self -> self.sockets("guests", (_, _) -> {}, _ -> {}))
                .socket("/rooms/{id}", (guests, _) -> guests.accept());
    return target.startsWith("/rooms/")
        ? (Routed.Upgrade)
            AppDefinition.of(rooms, Map.of()).router().route("GET", target, new byte[0], null)
        : new Routed.ToFeed(OBJECT, SIGN.name());
  }

  private long evictions() {
    return watchers.counters().evictions().sum();
  }

  private void write(String text) {
    loop.ask(
            () -> {
              shown = text;
              return sign.publish(text);
            })
        .join();
  }

  private Client watching() throws IOException {
    var client = new Client(UPGRADE);
    assertThat(client.read(Frames.TEXT)).isEqualTo("{\"version\":0,\"view\":\"\"}");
    return client;
  }

  /** An object's end of a two-way socket, which only accepts it. */
  private static final class Mute implements SocketInlet {
    Mute(SocketClient client) {
      client.accepted(Headers.NONE);
    }

    @Override
    public void receive(boolean isText, byte[] payload) {}

    @Override
    public void close() {}
  }

  private record RealClock() implements Clock {
    @Override
    public long nanos() {
      return System.nanoTime();
    }

    @Override
    public long wallMillis() {
      return System.currentTimeMillis();
    }
  }

  /** Recent changes may always be missing. */
  private record Forgetful() implements OrderedMap<Integer, Run> {
    @Override
    public void markCopiedFrom(String source) {
      throw new AssertionError("a feed moves no map");
    }

    @Override
    public Optional<Run> get(Integer key) {
      return Optional.empty();
    }

    @Override
    public void put(Integer key, Run value) {}

    @Override
    public void replace(Integer key, Run value) {}

    @Override
    public void remove(Integer key) {}

    @Override
    public List<Map.Entry<Integer, Run>> first(int limit) {
      return List.of();
    }

    @Override
    public List<Map.Entry<Integer, Run>> after(Integer key, int limit) {
      return List.of();
    }

    @Override
    public Iterable<Map.Entry<Integer, Run>> entries() {
      return List.of();
    }
  }

  private record FixedNumber(int get) implements SchemaNumber {
    @Override
    public boolean is(int stored) {
      return stored == get;
    }
  }

  private static final class Tally implements Counter {
    private long count;

    @Override
    public long get() {
      return count;
    }

    @Override
    public long add(long amount) {
      return count += amount;
    }
  }

  private final class Client {
    final Socket socket = new Socket();
    final DataInputStream in;
    String head = "";

    Client(String headers) throws IOException {
      this("/sign", headers);
    }

    Client(String target, String headers) throws IOException {
      opened.push(socket);
      socket.setReceiveBufferSize(64 << 10);
      socket.setSoTimeout(60_000);
      socket.connect(server.address());
      String request = "GET " + target + " HTTP/1.1\r\nHost: test\r\n" + headers + "\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      in = new DataInputStream(socket.getInputStream());
      while (!head.endsWith("\r\n\r\n")) {
        head += (char) in.readUnsignedByte();
      }
    }

    String read(int opcode) throws IOException {
      assertThat(in.readUnsignedByte()).isEqualTo(0x80 | opcode);
      int length = in.readUnsignedByte();
      length =
          length == 126 ? in.readUnsignedShort() : length == 127 ? (int) in.readLong() : length;
      return new String(in.readNBytes(length), UTF_8);
    }

    void send(int... bytes) throws IOException {
      var frame = new byte[bytes.length];
      for (int i = 0; i < bytes.length; i++) {
        frame[i] = (byte) bytes[i];
      }
      socket.getOutputStream().write(frame);
    }
  }
}
