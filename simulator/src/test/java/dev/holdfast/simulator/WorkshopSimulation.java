package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.IDEMPOTENCY;
import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.Blueprint;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.simulator.check.Clocks;
import dev.holdfast.simulator.check.Oracle;
import dev.holdfast.simulator.check.Rest;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.faults.Storm;
import dev.holdfast.simulator.users.Answer;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which {@link Workshop}s go through the usual storm, and must then finish their work.
 */
final class WorkshopSimulation {
  private static final long TIMEOUT = seconds(300);

  private final Scheduler scheduler = new Scheduler();
  private final Dice dice;
  private final Story story;
  private final Workshops workshops;
  private final WorkshopSupplier supplier;
  private final Blueprint application;
  private final Cluster cluster;
  private final Clocks clocks;

  private WorkshopSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    Layout layout = Layout.draw(dice.fork());
    story.tell("seed " + seed, layout::toString);
    workshops = new Workshops(dice.fork());
    supplier = new WorkshopSupplier(scheduler, dice.fork(), this::slowestClockMillis);
    application = Blueprint.of(workshops, Map.of());
    cluster = new Cluster(layout, scheduler, dice.fork(), story, application, supplier);
    cluster.admit(new Oracle(cluster));
    clocks = new Clocks(cluster);
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new WorkshopSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  private void play() {
    cluster.machines().forEach(Machine::start);
    var provider = new Provider(scheduler, dice.fork(), story, Map.of());
    var storm = new Storm(cluster, provider, clocks, dice.fork());
    act();
    scheduler.runFor(seconds(1));
    storm.begin();
    for (int left = dice.between(16, 48); left > 0; left--) {
      scheduler.runFor(millis(250));
      Rest.checkRows(cluster);
    }
    storm.end();
    clocks.agree();
    workshops.isBusy = false;
    long deadline = scheduler.now() + TIMEOUT;
    for (List<String> left = unfinished(); !left.isEmpty(); left = unfinished()) {
      PROGRESS.check(scheduler.now() < deadline, left::toString);
      scheduler.runFor(seconds(2));
    }
    Rest.await(cluster);
  }

  private void act() {
    if (workshops.isBusy) {
      work(dice.below(Workshop.COUNT), "k" + workshops.nextSerial(), new ArrayList<>());
      scheduler.after(dice.scaled(millis(1), millis(150)), this::act);
    }
  }

  private void work(int workshop, String key, List<Answer> answers) {
    send(
        "POST",
        workshop,
        key,
        answer -> {
          answers.add(answer);
          IDEMPOTENCY.check(answer.equals(answers.getFirst()), () -> key + " got " + answers);
        });
    if (workshops.isBusy && dice.chance(0.3)) {
      scheduler.after(dice.scaled(millis(1), seconds(3)), () -> work(workshop, key, answers));
    }
  }

  private List<String> unfinished() {
    return IntStream.range(0, Workshop.COUNT).boxed().flatMap(this::unfinishedIn).toList();
  }

  /** A call that has been put off stays open, and so may the timers that could guard it. */
  private Stream<String> unfinishedIn(int workshop) {
    WorkshopModel model = read(workshop);
    boolean mayWait = model.calls.keySet().stream().anyMatch(supplier::hasPutOff);
    return Stream.of(
            model.calls.keySet().stream()
                .filter(it -> !supplier.hasPutOff(it))
                .map(it -> "order " + it),
            model.questions.stream().map(it -> "question " + it),
            model.timers.entrySet().stream()
                .filter(it -> !mayWait || !it.getValue().guards())
                .map(Object::toString))
        .flatMap(items -> items.limit(3).map(it -> "w" + workshop + " still has " + it));
  }

  private WorkshopModel read(int workshop) {
    var answers = new ArrayList<Answer>();
    long deadline = scheduler.now() + TIMEOUT;
    do {
      PROGRESS.check(
          scheduler.now() < deadline, () -> "w" + workshop + " is silent" + cluster.describe());
      send("GET", workshop, null, answers::add);
    } while (!scheduler.runUntil(() -> !answers.isEmpty(), millis(500)));
    return modelIn(answers.getFirst());
  }

  private void send(String method, int workshop, @Nullable String key, Consumer<Answer> answered) {
    var routed =
        (Routed.ToObject)
            application.router().route(method, "/workshops/w" + workshop, new byte[0], key);
    Consumer<Response> done =
        response -> {
          var answer = new Answer(response.status(), new String(response.body(), UTF_8));
          if (answer.status() == 200 && !answer.body().equals(Workshop.UNANSWERED)) {
            supplier.onShown(modelIn(answer));
          }
          if (!response.retryable()) {
            answered.accept(answer);
          }
        };
    dice.pick(cluster.machines())
        .node()
        .ifPresent(process -> process.post(node -> node.submit(routed.request(), done)));
  }

  private WorkshopModel modelIn(Answer answer) {
    return workshops.modelOf(Integer.parseInt(answer.body()));
  }

  private long slowestClockMillis() {
    return cluster.wallMillis()
        + cluster.machines().stream().mapToLong(Machine::clockErrorMillis).min().orElseThrow();
  }
}
