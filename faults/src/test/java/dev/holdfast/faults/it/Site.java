package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.Placement;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * A real cluster and its provider, shared by the tests of one class. Its logs stay under {@code
 * target/clusters}. The provider goes by the buyer's name: it declines {@code poor}, fails {@code
 * unlucky}, and approves all others.
 */
final class Site implements AutoCloseable {
  /** Only tells "never" from "slowly". No test asserts a speed that the contract does not give. */
  static final Duration LIMIT = Duration.ofMinutes(2);

  /** How long a test listens for an answer that must not come. */
  static final Duration SILENCE = Duration.ofSeconds(3);

  /** A rehearsal would add seconds to each start of a node, and these tests time nothing. */
  static final String NO_REHEARSAL = "--node-option=--rehearsal=0s";

  /**
   * The balancer waits a third of the grace before its first move. So with this, only a fault
   * changes a shard's owner.
   */
  static final String NO_BALANCER = "--node-option=--repair-grace=1h";

  static final String NO_PAYMENTS = "--payments=off";

  final PortBlock ports = PortBlock.reserve();
  final Provider provider;
  final Cluster cluster;

  private final Queue<Payment> payments = new ConcurrentLinkedQueue<>();
  private final AtomicInteger names = new AtomicInteger();

  Site(String name, String... options) {
    this(name, "http", List.of(options));
  }

  Site(String name, String providerScheme, List<String> options) {
    provider = new Provider(URI.create(providerScheme + "://127.0.0.1:" + ports.spare() + "/v1"));
    provider.setListener(payments::add);
    provider.setPolicy(Site::decide);
    var command = new ArrayList<>(options);
    command.add(NO_REHEARSAL);
    if (!options.contains(NO_PAYMENTS)) {
      command.add("--payments=" + provider.address());
    }
    cluster = Cluster.start(Cluster.checkout(), freshFolder(name), ports.base(), command);
  }

  static Path freshFolder(String name) {
    Path folder = Cluster.checkout().resolve("faults/target/clusters").resolve(name);
    Folders.delete(folder);
    return folder.resolve("cluster");
  }

  static void await(String what, BooleanSupplier condition) {
    assertThat(Time.await(LIMIT, condition)).as("waiting until %s", what).isTrue();
  }

  /** Repeats a request, as a client should, until it has a definite answer. */
  static Answer insist(Node node, Call call) {
    long deadline = Time.after(LIMIT);
    Answer answer = node.ask(call);
    for (int attempt = 2; !answer.isDefinite() && Time.now() < deadline; attempt++) {
      Time.sleep(Duration.ofMillis(100));
      answer = node.ask(call.key().isEmpty() ? call : call.withAttempt(attempt));
    }
    return answer;
  }

  static Answer expect(int status, Answer answer) {
    assertThat(answer.status()).as("the status of %s", answer).isEqualTo(status);
    return answer;
  }

  static void expectProblem(int status, String code, Answer answer) {
    assertThat(expect(status, answer).text("code")).isEqualTo(code);
    assertThat(answer.contentType()).startsWith("application/problem+json");
    if (!answer.isDefinite()) {
      assertThat(answer.retryAfter()).matches("[0-9]+");
    }
  }

  static Answer read(Node node, String path) {
    return expect(200, insist(node, Call.get(path)));
  }

  /** Sends each request to each node. */
  static List<CompletableFuture<Answer>> sendAll(List<Node> nodes, List<Call> calls) {
    return nodes.stream()
        .flatMap(node -> calls.stream().map(call -> node.http().send(call, LIMIT)))
        .toList();
  }

  /** Asserts that, for a while, each request either waits or gets a retryable 503. */
  static void expectSilence(List<CompletableFuture<Answer>> sent) {
    Time.sleep(SILENCE);
    sent.stream()
        .filter(CompletableFuture::isDone)
        .forEach(answer -> expectProblem(503, "unavailable", answer.join()));
  }

  /** Brings back whatever the last test left down. */
  void restore() {
    provider.setPolicy(Site::decide);
    cluster.members().forEach(Member::resume);
    cluster.members().stream().filter(member -> !member.isRunning()).forEach(Member::start);
    cluster.awaitFullStrength();
  }

  Node node(int index) {
    return cluster.nodes().get(index);
  }

  /** Starts a new node, on ports from the upper half of the block, and waits until it is ready. */
  Node addNode() {
    int count = cluster.nodes().size();
    Node node = cluster.addNode("n" + (count + 1), ports.base() + 50 + 3 * count);
    await(node + " is ready", node::isReady);
    return node;
  }

  List<Node> allBut(Node node) {
    return cluster.nodes().stream().filter(other -> other != node).toList();
  }

  Placement placement(String show) {
    return cluster.placement("show", show);
  }

  String newName() {
    return "x" + names.incrementAndGet();
  }

  String newShow(int seats, int holdMillis) {
    String show = newName();
    assertThat(insist(node(0), Call.createShow(show, seats, holdMillis)).status()).isIn(200, 201);
    return show;
  }

  String newShow() {
    return newShow(1000, 3_600_000);
  }

  /** Holds seats under a new key, and returns the hold's id. */
  String hold(Node node, String show, String buyer, int... seats) {
    return expect(201, insist(node, Call.hold(show, buyer, seats).withKey(newName()))).text("hold");
  }

  /** Holds seats, and waits until they are paid for, so that the show has no write pending. */
  String buy(Node node, String show, int... seats) {
    String hold = hold(node, show, "buyer", seats);
    awaitState(node, show, hold, "paid");
    return hold;
  }

  static Answer awaitState(Node node, String show, String hold, String state) {
    String path = "/shows/" + show + "/holds/" + hold;
    await(hold + " is " + state, () -> read(node, path).text("state").equals(state));
    return read(node, path);
  }

  static void expectHolder(Node node, String show, int seat, String hold) {
    assertThat(read(node, "/shows/" + show + "/seats/" + seat).json().path("hold").asString())
        .as("the hold on seat %d, through %s", seat, node)
        .isEqualTo(hold);
  }

  /** Returns the calls about a show that have reached one of the provider's paths. */
  List<Payment> calls(String path, String show) {
    return payments.stream()
        .filter(call -> call.path().equals("/v1" + path))
        .filter(call -> Json.text(Json.parse(call.request()), "show").equals(show))
        .toList();
  }

  @Override
  public void close() {
    cluster.close();
    cluster.discardData();
    provider.close();
    ports.close();
  }

  private static Verdict decide(String path, String body) {
    return body.contains("\"unlucky\"")
        ? Verdict.FAILURE
        : Verdict.of(path, !body.contains("\"poor\""), 0);
  }
}
