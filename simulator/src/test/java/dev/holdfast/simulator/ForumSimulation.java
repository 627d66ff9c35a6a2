package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Destination.Credential;
import dev.holdfast.api.Headers;
import dev.holdfast.forum.ForumAudit;
import dev.holdfast.forum.Forums;
import dev.holdfast.forum.Line;
import dev.holdfast.forum.Words;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.RequestHead;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.faults.Storm;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which forums have sockets, replies that wait, and calls that fail or are cancelled,
 * through the usual storm. It is apart from {@link Simulation}, whose seeds it would disturb.
 */
final class ForumSimulation {
  private static final AppDefinition FORUMS = AppDefinition.of(new Forums(), Map.of());
  private static final long TIMEOUT = seconds(120);
  private static final byte[] NO_BODY = {};
  private static final Credential TOKEN =
      new Credential("Authorization", "Bearer ", Path.of(Forums.TOKEN));

  private final Scheduler scheduler = new Scheduler();
  private final Dice dice;
  private final Story story;
  private final Cluster cluster;
  private final List<String> forums;
  private final List<ForumMember> members = new ArrayList<>();
  private final List<Question> questions = new ArrayList<>();
  private final Set<String> actedOn = new TreeSet<>();
  private boolean isBusy = true;

  private record Question(String forum, String name, String path, List<String> answers) {}

  private record Head(@Nullable String key) implements RequestHead {
    @Override
    public List<String> headerLines(String name) {
      return key != null && name.equalsIgnoreCase(Words.KEY_HEADER) ? List.of(key) : List.of();
    }

    @Override
    public String clientAddress() {
      return LOCAL.clientAddress();
    }
  }

  private ForumSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    cluster =
        new Cluster(
            Layout.draw(dice.fork()), scheduler, dice.fork(), story, FORUMS, this::consultOracle);
    cluster.admit(new Oracle(cluster));
    forums = IntStream.range(0, dice.between(1, 3)).mapToObj(i -> "f" + i).toList();
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new ForumSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  private void play() {
    cluster.machines().forEach(Machine::start);
    var clocks = new Clocks(cluster);
    var storm =
        new Storm(
            cluster, new Provider(scheduler, dice.fork(), story, Map.of()), clocks, dice.fork());
    act();
    scheduler.runFor(seconds(1));
    storm.begin();
    scheduler.runFor(dice.between(seconds(4), seconds(dice.chance(0.2) ? 30 : 12)));
    storm.end();
    clocks.agree();
    await(
        cluster::isAtFullStrength,
        () -> "the cluster is not at full strength:" + cluster.describe());
    isBusy = false;
    await(
        () -> questions.stream().noneMatch(it -> it.answers.isEmpty()),
        () -> "a question has no answer");
    for (String forum : forums) {
      dismissMembersOf(forum);
    }
    forums.forEach(this::audit);
    Rest.await(cluster);
  }

  private void act() {
    if (!isBusy) {
      return;
    }
    List<ForumMember> present = members.stream().filter(it -> !it.isGone()).toList();
    int draw = dice.below(100);
    if (draw < 10) {
      String forum = dice.pick(forums);
      String name = "q" + questions.size();
      questions.add(
          new Question(
              forum, name, Words.question(forum, name, dice.generator()), new ArrayList<>()));
      ask(questions.getLast());
    } else if (draw < 20 && present.size() < 12) {
      dice.pick(cluster.machines()).node().ifPresent(this::join);
    } else if (!present.isEmpty()) {
      talk(dice.pick(present));
    }
    scheduler.after(dice.scaled(millis(1) / 10, millis(60)), this::act);
  }

  private void join(NodeProcess process) {
    String forum = dice.pick(forums);
    String name = "m" + members.size();
    String path = "/forums/" + forum + "/live/" + name + (dice.chance(0.1) ? "?stranger" : "");
    var route = (Routed.ToSocket) FORUMS.router().route("GET", path, NO_BODY, null);
    members.add(new ForumMember(forum, name, process, route));
  }

  private void talk(ForumMember member) {
    if (dice.chance(0.02)) {
      member.leave();
    } else if (member.isOpen() && dice.chance(0.01)) {
      member.askToBeKicked();
    } else if (member.isOpen()) {
      for (long left = dice.scaled(1, 8); left > 0; left--) {
        dice.pick(List.<Runnable>of(member::say, member::glance)).run();
      }
    }
  }

  /** It asks again, on any node, while it has no answer and now and then after it has one. */
  private void ask(Question question) {
    send("POST", question.path, question.name, question.answers::add);
    scheduler.after(
        dice.scaled(millis(5), seconds(6)),
        () -> {
          if (question.answers.isEmpty() || (isBusy && dice.chance(0.5))) {
            ask(question);
          }
        });
  }

  private void send(String method, String path, @Nullable String key, Consumer<String> answered) {
    byte[] sent = key == null ? NO_BODY : Words.bodyOf(key).getBytes(UTF_8);
    var routed = (Routed.ToObject) FORUMS.router().route(method, path, sent, key, new Head(key));
    Consumer<Response> done =
        response -> {
          String body = new String(response.body(), UTF_8);
          Promise.WAITING_REPLIES.check(
              response.retryable() || response.status() == 200, () -> path + " got " + body);
          if (response.status() == 200 && key != null && path.contains("/questions/")) {
            require(
                Promise.WAITING_REPLIES,
                ForumAudit.faultInContentType(
                    key, response.headers().first("Content-Type").orElse("")));
          }
          if (response.status() == 200) {
            answered.accept(body);
          }
        };
    dice.pick(cluster.machines())
        .node()
        .ifPresent(process ->
            process.post(node -> {
              Runnable giveUp = node.submit(routed.request(), done);
              if (dice.chance(0.2)) {
                scheduler.after(
                    dice.scaled(millis(1), seconds(1)), () -> process.post(_ -> giveUp.run()));
              }
            }));
  }

  /** It declines some questions for good, and treats each attempt at the others by chance. */
  private void consultOracle(CallTransport.Attempt attempt, Consumer<CallTransport.Outcome> done) {
    String name = checkedQuestionOf(attempt);
    CallTransport.Outcome outcome;
    if (dice.chance(0.3)) {
      outcome =
          dice.chance(0.5)
              ? new CallTransport.Failed(CallTransport.Failure.UNSENT, "refused")
              : new CallTransport.Answered(429, NO_BODY);
    } else if (Words.isDeclined(name)) {
      outcome = new CallTransport.Answered(402, NO_BODY);
    } else {
      actedOn.add(name);
      outcome =
          switch (dice.below(6)) {
            case 0 -> new CallTransport.Answered(502, NO_BODY);
            case 1 -> new CallTransport.Failed(CallTransport.Failure.BROKEN, "reset");
            default -> new CallTransport.Answered(200, NO_BODY);
          };
    }
    scheduler.after(dice.scaled(millis(1), millis(1500)), () -> done.accept(outcome));
  }

  /**
   * Returns the question that an attempt is for. Only the real transport reads a credential's file,
   * so the runtime must name that file to it, and have no such header of its own.
   */
  private static String checkedQuestionOf(CallTransport.Attempt attempt) {
    CallTransport.Head head = attempt.head();
    Headers headers = head == null ? Headers.NONE : head.headers();
    String name = headers.first(Words.QUESTION_HEADER).orElse("");
    String type = headers.first("Content-Type").orElse("");
    require(
        Promise.WAITING_REPLIES,
        ForumAudit.faultInCall(name, type, new String(attempt.body(), UTF_8)));
    Promise.WAITING_REPLIES.check(
        attempt.destination().credentials().equals(List.of(TOKEN))
            && headers.first(TOKEN.header()).isEmpty(),
        () -> "the call for " + name + " came with " + head + " for " + attempt.destination());
    return name;
  }

  /** Those that are still open must first hear their own last saying, and a mark after it. */
  private void dismissMembersOf(String forum) {
    List<ForumMember> present =
        members.stream().filter(it -> it.forum.equals(forum) && it.isOpen()).toList();
    present.forEach(ForumMember::say);
    await(
        () -> present.stream().allMatch(it -> it.isGone() || hasHeardItself(it)),
        () -> "a member of " + forum + " never heard its own last saying");
    long mark = Long.parseLong(insist("POST", "/forums/" + forum + "/marks/end", "end"));
    await(
        () -> present.stream().allMatch(it -> it.isGone() || it.lastHeard() >= mark),
        () -> "a member of " + forum + " never heard line " + mark);
    present.stream().filter(ForumMember::isOpen).forEach(it -> it.lastedThrough = mark);
    members.stream()
        .filter(it -> it.forum.equals(forum) && !it.isGone())
        .forEach(ForumMember::leave);
  }

  private static boolean hasHeardItself(ForumMember member) {
    return member.heard.stream()
        .anyMatch(it ->
            it.name().equals(member.name) && it.detail().equals(Integer.toString(member.said)));
  }

  private void audit(String forum) {
    long deadline = scheduler.now() + TIMEOUT;
    var log = new ArrayList<Line>();
    ForumAudit audit;
    do {
      scheduler.runFor(seconds(1));
      while (true) {
        String page = insist("GET", "/forums/" + forum + "/log?after=" + log.size(), null);
        if (!log.addAll(Line.parseAll(page))) {
          break;
        }
      }
      audit = new ForumAudit(log);
    } while (audit.unfinished().isPresent() && scheduler.now() < deadline);
    require(Promise.SOCKETS, audit.faultInLog());
    for (ForumMember member : members) {
      if (member.forum.equals(forum)) {
        require(
            Promise.SOCKETS,
            audit.faultInSocket(member.name, member.said, member.heard, member.lastedThrough));
      }
    }
    for (Question question : questions) {
      if (question.forum.equals(forum)) {
        for (String answer : question.answers) {
          require(Promise.WAITING_REPLIES, audit.faultInAnswer(question.name, answer));
        }
        if (actedOn.contains(question.name)) {
          require(Promise.WAITING_REPLIES, audit.faultInEffect(question.name));
        }
      }
    }
  }

  private String insist(String method, String path, @Nullable String key) {
    var answers = new ArrayList<String>();
    long deadline = scheduler.now() + TIMEOUT;
    do {
      Promise.PROGRESS.check(scheduler.now() < deadline, () -> "no answer to " + path);
      send(method, path, key, answers::add);
    } while (!scheduler.runUntil(() -> !answers.isEmpty(), millis(500)));
    return answers.getFirst();
  }

  private void await(BooleanSupplier done, Supplier<String> otherwise) {
    long deadline = scheduler.now() + TIMEOUT;
    while (!done.getAsBoolean()) {
      Promise.PROGRESS.check(scheduler.now() < deadline, otherwise);
      scheduler.runFor(millis(50));
    }
  }

  private static void require(Promise promise, Optional<String> fault) {
    promise.check(fault.isEmpty(), fault::get);
  }
}
