package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.Site.await;
import static dev.holdfast.faults.it.Site.expect;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.guarded.Guarded;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Client;
import dev.holdfast.faults.http.Trust;
import dev.holdfast.faults.http.Watcher;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strangers at every port of a cluster with all TLS on, which runs from the release archive. */
class SecurityIT {
  private static final String PASSWORD = "correct-horse-battery";

  @TempDir static Path scratch;

  private static PortBlock ports;
  private static Path release;
  private static Cluster cluster;
  private static Path credentials;
  private static int coordinatorPort;

  @BeforeAll
  static void start() throws Exception {
    String archive = run(Cluster.checkout().resolve("holdfast"), "release", scratch).strip();
    release = Files.createDirectory(scratch.resolve("release"));
    run("tar", "-xzf", archive.lines().toList().getLast(), "-C", release, "--strip-components=1");
    Path password = Files.writeString(scratch.resolve("password"), PASSWORD + "\n");
    ports = PortBlock.reserve();
    cluster =
        Cluster.start(
            release,
            Site.freshFolder("security"),
            ports.base(),
            List.of(
                "--tls",
                "--coordinators=3",
                "--shards=6",
                "--heap=512m",
                Site.NO_REHEARSAL,
                "--app=" + Jars.of(Guarded.class),
                "--secret=password=" + password));
    var description = Json.parse(Files.readString(cluster.folder().resolve("cluster.json")));
    credentials = Path.of(Json.text(description, "tls"));
    coordinatorPort = Integer.parseInt(Json.text(description, "coordinator").split("[:,]")[1]);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    cluster.discardData();
    ports.close();
  }

  /** LinksTest has more strangers for the first of these ports. */
  @Test
  void aPeerWithoutACertificateIsRefusedByNodesAndByTheCoordinator() throws Exception {
    int peerPort = node(0).http().address().getPort() + 2;
    int electionPort = coordinatorPort + 2;
    for (int port : List.of(peerPort, coordinatorPort, electionPort, leadersPort())) {
      try (var stranger = connect(sockets(false), port)) {
        assertThatThrownBy(() -> stranger.getInputStream().read(), "port %d", port)
            .isInstanceOf(SSLException.class)
            .hasMessageMatching(".*fatal alert: (certificate_required|bad_certificate).*");
      }
    }
  }

  @Test
  void onlyAMemberCanReadTheCoordinatorsDisk() throws Exception {
    assertThat(getState(sockets(true))).startsWith("HTTP/1.1 200");
    assertThat(getState(sockets(false))).isEmpty();
    assertThat(getState(SocketFactory.getDefault())).doesNotContain("HTTP");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /cluster",
    "GET, /metrics",
    "GET, /objects/show/a",
    "GET, /health/ready/../../cluster",
    "GET, /calls",
    "POST, /calls/show/a/retry",
    "POST, /calls/show/a/end",
    "PUT, /nodes/n2/drain",
    "PUT, /jars/0/at/0",
    "POST, /deployment",
    "POST, /deployment/rollback",
    "POST, /accept-loss",
    "PUT, /backups/b",
    "POST, /backups/b/pin",
    "POST, /backups/b/confirm",
    "POST, /backups/b/shards/0",
    "DELETE, /backups/b",
    "GET, /restore",
    "POST, /restore/c/shards/0/after/0"
  })
  void anAdminCallWithoutTheTokenIsRefused(String method, String path) {
    Client operator = node(0).admin();
    String token = operator.trust().token();
    for (String wrong : List.of("", token.substring(1), token + "0", "0".repeat(token.length()))) {
      try (var stranger = new Client(operator.address(), operator.trust().bearing(wrong))) {
        Site.expectProblem(401, "unauthorized", stranger.ask(Call.of(method, path, "")));
        expect(200, stranger.ask(Call.get("/health/ready")));
      }
    }
    assertThat(expect(200, node(0).askAdmin("/cluster")).body()).doesNotContain("drain");
  }

  @ParameterizedTest
  @CsvSource({"PUT, /jars/0/at/0", "POST, /deployment", "POST, /deployment/rollback"})
  void theTokenAloneHasNoJarLoaded(String method, String path) {
    Site.expectProblem(403, "not_a_member", node(0).admin().ask(Call.of(method, path, "")));
    expect(200, node(0).askAdmin("/deployment"));
  }

  @Test
  void theConsoleLoadsBeforeItHasAskedForTheToken() {
    try (var browser = new Client(node(0).admin().address(), node(0).http().trust())) {
      for (String file : List.of("/", "/console.js", "/console.css")) {
        expect(200, browser.ask(Call.get(file)));
      }
    }
  }

  @Test
  void theOperatorsCommandsTakeTheSameFolder() throws Exception {
    cluster.awaitFullStrength();
    String admin = "--admin=" + node(0).admin().address().getAuthority();

    assertThat(run(release.resolve("holdfast"), "status", admin, "--tls", credentials))
        .contains("6 at full strength");
  }

  /** Only the first node is sent the jar, so the others must borrow it through their peer ports. */
  @Test
  void aJarIsDeployedAndRolledBackAndItsCallersAreStillChecked() throws Exception {
    Path next = Jars.of(Guarded.class);
    try (var contents = FileSystems.newFileSystem(next)) {
      Files.writeString(contents.getPath("variant.txt"), "next");
    }
    String admin = "--admin=" + node(0).admin().address().getAuthority();
    var add = Call.of("POST", "/shows/deployed/add", "");
    int count = 0;

    try (var ann = as("ann", 2)) {
      for (Object order : List.of(next, "--rollback")) {
        assertThat(run(release.resolve("holdfast"), "deploy", order, admin, "--tls", credentials))
            .contains("All 3 running nodes have");
        assertThat(expect(200, ann.ask(add)).integer("count")).isEqualTo(++count);
        Site.expectProblem(401, "unauthorized", node(2).ask(add));
      }
    }
  }

  @Test
  void noPortAnswersInPlainText() throws Exception {
    for (Client port : List.of(node(0).http(), node(0).admin())) {
      try (var plain = new Client(port.address(), Trust.NONE)) {
        assertThat(plain.ask(Call.get("/health/ready")).status()).isEqualTo(Answer.SILENCE);
      }
    }
  }

  @Test
  void aHandlerThatIsNoRouteCannotBeCalledEvenByAKnownCaller() {
    try (var ann = as("ann", 0)) {
      for (String handler : List.of("expire", "charge", "note", "count", "read")) {
        for (String path :
            List.of(
                "/shows/hidden/", "/show/hidden/", "/shows/hidden/add/../", "/shows/hidden%2F")) {
          assertThat(ann.ask(Call.of("POST", path + handler, "\"x\"")).status()).isIn(404, 405);
        }
      }
      for (String internal : List.of("PROBE", "LIST")) {
        expect(405, ann.ask(Call.of(internal, "/shows/hidden", "")));
      }
      assertThat(expect(200, ann.ask(Call.get("/shows/hidden"))).integer("count")).isZero();
    }
  }

  @Test
  void everyNodeRefusesAStrangerAndTellsTheOwnerWhoAKnownCallerIs() {
    for (int index = 0; index < 3; index++) {
      Site.expectProblem(401, "unauthorized", node(index).ask(Call.of("POST", "/shows/a/add", "")));
      Site.expectProblem(401, "unauthorized", node(index).ask(Call.get("/shows/a/watch")));
      Site.expectProblem(401, "unauthorized", node(index).ask(Call.get("/shows")));
      try (var ann = as("ann", index)) {
        expect(200, ann.ask(Call.get("/shows")));
        Answer answer = expect(200, ann.ask(Call.of("POST", "/shows/a/add", "")));
        assertThat(answer.text("caller")).isEqualTo("ann");
        assertThat(answer.integer("count")).isEqualTo(index + 1);
      }
    }
  }

  @Test
  void oneCallersIdempotencyKeyDoesNotFetchAnothersAnswer() {
    Call call = Call.of("POST", "/shows/keys/add", "").withKey("same");
    try (var ann = as("ann", 0);
        var bob = as("bob", 1)) {
      Answer first = expect(200, ann.ask(call));

      Site.expectProblem(422, "key_reused", bob.ask(call));
      Call bobsOwn = Call.of("POST", "/shows/keys/add", "{}").withKey("same");
      assertThat(expect(200, bob.ask(bobsOwn)).text("caller")).isEqualTo("bob");
      assertThat(ann.ask(call)).isEqualTo(first);
    }
  }

  @Test
  void aKnownCallerCanWatch() {
    var version = new AtomicInteger(-1);
    try (var ann = as("ann", 2);
        var _ = new Watcher(ann, "watched", message -> version.set(message[0]))) {
      await("the first view arrives", () -> version.get() == 0);
      expect(200, ann.ask(Call.of("POST", "/shows/watched/add", "")));
      await("the change arrives", () -> version.get() == 1);
    }
  }

  @Test
  void noSecretIsInALogOrOnACommandLine() throws IOException {
    try (var ann = as("ann", 0)) {
      expect(404, ann.ask(Call.get("/nowhere?password=" + PASSWORD)));
    }
    String key = Files.readAllLines(credentials.resolve("identity.pem")).get(1);
    for (Member member : cluster.members()) {
      assertThat(
              member.command()
                  + Files.readString(cluster.folder().resolve("logs/" + member.name() + ".log")))
          .doesNotContain(PASSWORD, key, node(0).admin().trust().token());
    }
  }

  private static Node node(int index) {
    return cluster.nodes().get(index);
  }

  private static Client as(String caller, int node) {
    Client anybody = node(node).http();
    return new Client(anybody.address(), anybody.trust().bearing(PASSWORD + "." + caller));
  }

  private static SocketFactory sockets(boolean withCertificate) throws SSLException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    File identity = credentials.resolve("identity.pem").toFile();
    if (withCertificate) {
      builder.keyManager(identity, identity);
    }
    builder.trustManager(credentials.resolve("ca.pem").toFile());
    return ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  private static Socket connect(SocketFactory sockets, int port) throws IOException {
    Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) Site.LIMIT.toMillis());
    return socket;
  }

  /** Of the members' second ports, only the leader's is open. */
  private static int leadersPort() throws IOException {
    for (int member = 0; ; member = (member + 1) % 3) {
      try (var socket = connect(sockets(true), coordinatorPort + 4 * member + 1)) {
        ((SSLSocket) socket).startHandshake();
        return socket.getPort();
      } catch (ConnectException follower) {
        assertThat(cluster.coordinators()).allMatch(Member::isRunning);
      }
    }
  }

  /** Returns the first line of the answer, or nothing if the connection just ends. */
  private static String getState(SocketFactory sockets) throws IOException {
    try (var socket = connect(sockets, coordinatorPort + 3)) {
      socket.getOutputStream().write("GET /state HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      return new String(socket.getInputStream().readNBytes(12), US_ASCII);
    } catch (SocketTimeoutException undecided) {
      throw undecided;
    } catch (IOException refused) {
      return "";
    }
  }

  private static String run(Object... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
