package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.IDEMPOTENCY;
import static dev.holdfast.simulator.core.Promise.PROGRESS;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.AppDefinition;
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
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  private final AppDefinition application;
  private Cluster cluster;

  // A restore may undo what was answered between these times.
  private long undoneFrom;
  private long undoneUntil;

  private WorkshopSimulation(long seed, Options options) {
    dice = new Dice(seed);
    story = new Story(scheduler, options.trace(), options.frames());
    Layout layout = drawLayout(dice.fork());
    story.tell("seed " + seed, layout::toString);
    workshops = new Workshops(dice.fork());
    supplier = new WorkshopSupplier(scheduler, dice.fork(), this::slowestClockMillis);
    application = AppDefinition.of(workshops, Map.of());
    cluster = newCluster(layout);
  }

  private Cluster newCluster(Layout layout) {
    var made = new Cluster(layout, scheduler, dice.fork(), story, application, supplier);
    made.admit(new Oracle(made));
    return made;
  }

  static Simulation.Outcome run(long seed, Options options) {
    var simulation = new WorkshopSimulation(seed, options);
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  /** Disks keep running out and getting room again, so that turns of every kind are undone. */
  static Simulation.Outcome runOutOfDisk(long seed, Options options) {
    var simulation = new WorkshopSimulation(seed, options);
    simulation.exhaustOrFreeADisk();
    return Simulation.Outcome.of(seed, simulation.story, simulation.scheduler, simulation::play);
  }

  /** A backup is taken in one storm, and restored in another. Its workshops then carry on. */
  static Simulation.Outcome runWithRestore(long seed, Options options) {
    return runWithRestore(seed, options, 1);
  }

  /** The same, into a cluster with {@code factor} times as many shards. */
  static Simulation.Outcome runWithRestore(long seed, Options options, int factor) {
    var simulation = new WorkshopSimulation(seed, options);
    return Simulation.Outcome.of(
        seed, simulation.story, simulation.scheduler, () -> simulation.playWithRestore(factor));
  }

  /** With a wide window, a follower can lack little, and yet need entries from the archive. */
  private static Layout drawLayout(Dice dice) {
    Layout layout = Layout.draw(dice);
    var wide = Tuning.with(layout.settings(), "windowBytes", 1L << 20);
    wide = Tuning.with(wide.withMemory(dice.scaled(2 << 10, 16 << 10)), "batchBytes", 512);
    return dice.chance(0.7) ? layout : Tuning.with(layout, "settings", wide);
  }

  private void play() {
    weatherAStorm(this::act, () -> {});
    if (dice.chance(0.3)) {
      isolateAnOwner();
    }
    finishAllWork();
    letANodeMissTheLastWrites();
    Rest.await(cluster);
  }

  private void exhaustOrFreeADisk() {
    for (Machine machine : cluster.machines()) {
      int count = workshops.isBusy && dice.chance(0.5) ? cluster.layout().shards() : 0;
      Set<Integer> shards = IntStream.range(0, count).boxed().collect(Collectors.toSet());
      machine.node().ifPresent(it -> it.post(node -> node.shards().holdAllWritesIn(shards)));
    }
    scheduler.after(dice.scaled(millis(10), millis(500)), this::exhaustOrFreeADisk);
  }

  private void playWithRestore(int factor) {
    var backups = new ArrayList<SimulatedBackup>();
    Runnable tryBackup = () -> SimulatedBackup.take(cluster).ifPresent(backups::add);
    weatherAStorm(
        this::act,
        () -> {
          if (dice.chance(0.2)) {
            tryBackup.run();
          }
        });
    repeat(tryBackup, () -> !backups.isEmpty(), "no backup succeeds");
    SimulatedBackup backup = dice.pick(backups);
    long wallMillis = slowestClockMillis();
    cluster.machines().forEach(Machine::destroy);
    undoneFrom = backup.beganAt;
    undoneUntil = scheduler.now() + 1;
    supplier.forgetWhatWasShown();

    backup.multiplyBy(factor);
    cluster =
        newCluster(Tuning.with(cluster.layout(), "shards", cluster.layout().shards() * factor));
    cluster.requireRestore(backup, wallMillis);
    Runnable load = () -> backup.loadSomeInto(cluster);
    weatherAStorm(() -> {}, load);
    repeat(load, this::servesEveryShard, "the restore does not end");
    finishAllWork();
    Rest.await(cluster);
  }

  private boolean servesEveryShard() {
    var served = cluster.nodes().stream().flatMap(it -> it.shards().served().stream());
    return served.distinct().count() == cluster.layout().shards();
  }

  private void repeat(Runnable step, BooleanSupplier isDone, String otherwise) {
    long deadline = scheduler.now() + TIMEOUT;
    while (!isDone.getAsBoolean()) {
      PROGRESS.check(scheduler.now() < deadline, () -> otherwise + cluster.describe());
      step.run();
      scheduler.runFor(millis(20));
    }
  }

  private void weatherAStorm(Runnable first, Runnable meanwhile) {
    cluster.machines().forEach(Machine::start);
    var clocks = new Clocks(cluster);
    var provider = new Provider(scheduler, dice.fork(), story, Map.of());
    var storm = new Storm(cluster, provider, clocks, dice.fork());
    first.run();
    scheduler.runFor(seconds(1));
    storm.begin();
    for (int left = dice.between(16, 48); left > 0; left--) {
      scheduler.runFor(millis(250));
      meanwhile.run();
      Rest.checkRows(cluster);
    }
    storm.end();
    clocks.agree();
  }

  private void finishAllWork() {
    workshops.isBusy = false;
    long deadline = scheduler.now() + TIMEOUT;
    for (List<String> left = unfinished(); !left.isEmpty(); left = unfinished()) {
      PROGRESS.check(scheduler.now() < deadline, left::toString);
      scheduler.runFor(seconds(2));
    }
  }

  /** For longer than a storm's faults, and than its lease, while many of its calls are open. */
  private void isolateAnOwner() {
    awaitFullStrength();
    supplier.isDown = true;
    scheduler.runFor(seconds(1));
    Machine owner = cluster.candidateOf(0).orElseThrow();
    cluster.coordinator().cutOff(owner.id());
    for (Machine other : cluster.machines()) {
      cluster.network().cut(owner.id(), other.id(), Cut.DROPS);
      cluster.network().cut(other.id(), owner.id(), Cut.DROPS);
    }
    if (dice.chance(0.7)) {
      scheduler.after(seconds(7), owner.pause());
    }
    scheduler.runFor(seconds(8));
    cluster.network().healAll();
    cluster.coordinator().reconnect(owner.id());
    supplier.isDown = false;
  }

  /** It must then catch up on shards that have fallen quiet. */
  private void letANodeMissTheLastWrites() {
    awaitFullStrength();
    Machine absent = dice.pick(cluster.machines());
    absent.kill();
    scheduler.runFor(seconds(1));
    for (long left = dice.scaled(10, 300); left > 0; left--) {
      workAnywhere();
      scheduler.runFor(millis(5));
    }
    scheduler.runFor(seconds(1));
    absent.start();
    awaitFullStrength();
  }

  private void awaitFullStrength() {
    PROGRESS.check(
        scheduler.runUntil(cluster::isAtFullStrength, TIMEOUT),
        () -> "the cluster is not whole" + cluster.describe());
  }

  private void workAnywhere() {
    work(dice.below(Workshop.COUNT), "k" + workshops.nextSerial(), new TreeMap<>());
  }

  private void act() {
    if (workshops.isBusy) {
      workAnywhere();
      scheduler.after(dice.scaled(millis(1), millis(150)), this::act);
    }
  }

  private void work(int workshop, String key, SortedMap<Long, Answer> answers) {
    send(
        "POST",
        workshop,
        key,
        answer -> {
          answers.subMap(undoneFrom, undoneUntil).clear();
          IDEMPOTENCY.check(
              answers.values().stream().allMatch(answer::equals),
              () -> key + " got " + answers + ", and then " + answer);
          answers.put(scheduler.now(), answer);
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
