package dev.holdfast.faults.load.forums;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Consultation;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Client;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import dev.holdfast.faults.load.Load;
import dev.holdfast.faults.load.Pacer;
import dev.holdfast.faults.load.Rush;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.forum.ForumAudit;
import dev.holdfast.forum.Forums;
import dev.holdfast.forum.Line;
import dev.holdfast.forum.Words;
import io.netty.handler.codec.http.HttpHeaders;
import java.lang.annotation.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The members and the askers of a few forums, and the oracle that the forums call. */
public final class ForumLoad implements Load {
  private static final List<String> FORUMS = List.of("f1", "f2", "f3", "f4");
  private static final int SEATS = 16;
  private static final int QUESTIONS_PER_SECOND = 40;
  private static final int QUESTIONS_IN_FLIGHT_MAX = 300;
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(3);

  /** Forms are traced too, so that there are traces in which to look for a token. */
  private static final Map<String, String> FORM_HEADERS =
      Map.of(
          "Content-Type",
          Words.FORM_TYPE,
          "traceparent",
          "00-" + "1f".repeat(16) + "-" + "2e".repeat(8) + "-01");

  private final Cluster cluster;
  private final Recorder recorder;
  private final AtomicLong names = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private final List<CompletableFuture<Member>> seats;
  private final Pacer askers;
  private final Tokens tokens;
  private volatile boolean stopping;

  /** Starts the load. */
  public ForumLoad(Cluster cluster, Provider oracle, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    tokens = new Tokens(cluster, this::record);
    cluster.nodes().forEach(Node::logEverything);
    oracle.setPolicy(ForumLoad::decide);
    oracle.setListenerWithHeaders(this::recordCall);
    seats =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(this::keepSeat, Thread::startVirtualThread))
            .limit(SEATS)
            .toList();
    askers = new Pacer(QUESTIONS_PER_SECOND, QUESTIONS_IN_FLIGHT_MAX, this::ask);
  }

  @Override
  public long answered() {
    return answered.get();
  }

  @Override
  public Target aim(RandomGenerator random) {
    return new Target(Forums.TYPE, FORUMS.get(random.nextInt(FORUMS.size())));
  }

  @Override
  public Target aimAtHottest() {
    return new Target(Forums.TYPE, FORUMS.getFirst());
  }

  @Override
  public Optional<Rush> openRush() {
    return Optional.empty();
  }

  @Override
  public boolean isServed(Target target, List<String> nodes) {
    return nodes.stream()
        .map(node -> send(cluster.node(node), mark(target.name()), PROBE_PATIENCE))
        .toList()
        .stream()
        .anyMatch(answer -> answer.join().isDefinite());
  }

  @Override
  public Optional<String> missingService() {
    for (String forum : FORUMS) {
      for (Node node : cluster.nodes()) {
        if (!isServed(new Target(Forums.TYPE, forum), List.of(node.name()))) {
          return Optional.of(forum + " does not answer through " + node.name());
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public void finish() {
    close();
    List<Member> present = seats.stream().map(CompletableFuture::join).toList();
    Time.await(Workload.RECOVERY_LIMIT, askers::isIdle);
    for (String forum : FORUMS) {
      dismiss(forum, present.stream().filter(it -> it.forum().equals(forum)).toList());
    }
    for (String forum : FORUMS) {
      var log = new ArrayList<Line>();
      Time.await(
          Workload.RECOVERY_LIMIT,
          () -> !readOn(forum, log) && new ForumAudit(log).unfinished().isEmpty());
    }
    Path backup = cluster.folder().resolve("backup");
    if (!cluster.backUp(backup)) {
      recorder.note(
          new Event.Misconduct(Time.now(), "the backup", "failed; see " + Cluster.logOf(backup)));
    }
    tokens.searchFiles();
  }

  @Override
  public void close() {
    stopping = true;
    askers.stop();
    tokens.close();
  }

  /** Has one member after another talk, and returns the last. */
  private Member keepSeat() {
    var random = ThreadLocalRandom.current();
    while (true) {
      var member = new Member(anyNode(), anyForum(), "m" + names.incrementAndGet());
      long leaveAt = Time.after(Duration.ofMillis(random.nextInt(100, 40_000)));
      do {
        Time.sleep(Duration.ofMillis(random.nextInt(100)));
        for (int left = member.isAccepted() ? random.nextInt(3) : 0; left > 0; left--) {
          member.say();
          member.glance();
        }
      } while (!stopping && member.isConnected() && Time.now() < leaveAt);
      if (stopping) {
        return member;
      }
      if (member.isAccepted() && random.nextBoolean()) {
        member.askToBeKicked();
        Time.await(Duration.ofSeconds(1), () -> !member.isConnected());
      }
      record(member.leave(0));
    }
  }

  /** Those that are still open must first hear their own last saying, and a mark after it. */
  private void dismiss(String forum, List<Member> present) {
    List<Member> open = present.stream().filter(Member::isAccepted).toList();
    open.forEach(Member::say);
    Time.await(
        Workload.RECOVERY_LIMIT,
        () -> open.stream().allMatch(it -> !it.isConnected() || it.hasHeardItself()));
    long mark = insist(mark(forum)).map(Long::parseLong).orElse(0L);
    Time.await(
        Workload.RECOVERY_LIMIT,
        () -> open.stream().allMatch(it -> !it.isConnected() || it.hasHeard(mark)));
    present.forEach(it -> record(it.leave(open.contains(it) ? mark : 0)));
  }

  /** Returns whether the log had more. */
  private boolean readOn(String forum, List<Line> log) {
    Optional<String> page = insist(Call.get("/forums/" + forum + "/log?after=" + log.size()));
    return log.addAll(Line.parseAll(page.orElse("")));
  }

  /** One attempt is often under way beside the others, and another follows them. */
  private void ask() {
    var random = ThreadLocalRandom.current();
    String name = "q" + names.incrementAndGet();
    Call question =
        Call.of("POST", Words.question(anyForum(), name, random), Words.bodyOf(name))
            .withKey(name)
            .withHeaders(Words.isForm(name) ? FORM_HEADERS : Map.of());
    if (random.nextInt(3) == 0) {
      var _ = send(anyNode(), question, Duration.ofMillis(random.nextInt(10, 8000)));
    }
    if (insist(question).isPresent() && random.nextInt(3) == 0) {
      Time.sleep(Duration.ofMillis(random.nextInt(2000)));
      send(anyNode(), question, PROBE_PATIENCE).join();
    }
  }

  private Optional<String> insist(Call call) {
    long deadline = Time.after(Workload.RECOVERY_LIMIT);
    for (int attempt = 1; Time.now() < deadline; attempt++, Time.sleep(Duration.ofMillis(200))) {
      Answer answer = send(anyNode(), call.withAttempt(attempt), Client.PATIENCE).join();
      if (answer.isDefinite()) {
        return Optional.of(answer.body());
      }
    }
    return Optional.empty();
  }

  private CompletableFuture<Answer> send(Node node, Call call, Duration patience) {
    long start = Time.now();
    return node.http()
        .send(call, patience)
        .thenApply(answer -> {
          answered.addAndGet(answer.isDefinite() ? 1 : 0);
          record(
              new Exchange(
                  start,
                  Time.now(),
                  node.name(),
                  call.method(),
                  call.path(),
                  call.key(),
                  call.attempt(),
                  call.body(),
                  answer.status(),
                  answer.contentType(),
                  answer.retryAfter(),
                  answer.body(),
                  call.method().equals("GET")));
          return answer;
        });
  }

  private Call mark(String forum) {
    String name = "p" + names.incrementAndGet();
    return Call.of("POST", "/forums/" + forum + "/marks/" + name, "").withKey(name);
  }

  private void recordCall(Payment call, HttpHeaders headers) {
    String question = headers.get(Words.QUESTION_HEADER, "");
    record(call);
    record(
        new Consultation(
            call.start(),
            call.path().substring(1),
            question,
            String.join(",", headers.getAll("Authorization")),
            headers.get("Content-Type", ""),
            call.request(),
            call.status()));
    tokens.search(
        "the other headers of the call for " + question,
        headers.copy().remove("Authorization").entries().toString());
  }

  private void record(Event event) {
    recorder.record(History.FORUMS, event);
  }

  private Node anyNode() {
    List<Node> nodes = cluster.nodes();
    return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }

  /** The first is the busiest. */
  private static String anyForum() {
    return FORUMS.get(Math.max(0, ThreadLocalRandom.current().nextInt(-2, FORUMS.size())));
  }

  private static Verdict decide(String path, String body) {
    var random = ThreadLocalRandom.current();
    List<Integer> statuses =
        Words.isDeclined(body.replace("\"", ""))
            ? List.of(402, 402, 429)
            : List.of(200, 200, 200, 429, 502, Answer.SILENCE);
    return new Verdict(statuses.get(random.nextInt(statuses.size())), "{}", random.nextInt(1500));
  }
}
