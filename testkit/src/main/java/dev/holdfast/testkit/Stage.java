package dev.holdfast.testkit;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.RequestHead;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.node.Node;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.work.call.RetryAfter;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Scheduler;
import dev.holdfast.simulator.core.Story;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.Layout;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.NodeProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The simulated cluster of one test. */
final class Stage {
  private static final int SHARDS = 6;

  /** A long time passes in at least so many leaps, between which calls and messages travel. */
  private static final int STRIDES = 1_000;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Long enough for a due timer to be noticed and its turn to be saved. */
  private static final Duration BETWEEN_LEAPS = Duration.ofMillis(20);

  final Stops stops = new Stops();

  private final Scheduler scheduler = new Scheduler();
  private final Map<String, Service> services = new TreeMap<>();
  private final SortedMap<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Dice dice;
  private final Cluster cluster;
  private final Agenda agenda;
  private AppDefinition application;
  private Duration leapt = Duration.ZERO;
  private long keysMade;
  private Duration serviceDistance = Service.DISTANCE;

  private record Head(Map<String, String> headers) implements RequestHead {
    @Override
    public List<String> headerLines(String name) {
      String value = headers.get(name);
      return value == null ? List.of() : List.of(value);
    }

    @Override
    public String clientAddress() {
      return LOCAL.clientAddress();
    }
  }

  Stage(AppDefinition application, long seed) {
    this.application = application;
    dice = new Dice(seed);
    addServices(application);
    var story = new Story(scheduler, null, false);
    cluster =
        new Cluster(
            Layout.ordinary(SHARDS), scheduler, dice.fork(), story, application, this::call);
    agenda = new Agenda(cluster);
    cluster.admit(agenda);
    cluster.machines().forEach(Machine::start);
    await(cluster::isAtFullStrength, "the cluster to start");
  }

  Routed route(String method, String path, byte[] body, Map<String, String> headers) {
    Routed routed =
        application
            .router()
            .route(method, path, body, headers.get("Idempotency-Key"), new Head(headers));
    return application
        .callerCheck()
        .map(keeper -> keeper.admit(routed, method, path, headers::get))
        .orElse(routed);
  }

  void setHeader(String name, String value) {
    headers.put(name, value);
  }

  /** Returns a copy of the headers that go with every request now. */
  Map<String, String> headers() {
    return new TreeMap<>(headers);
  }

  String newKey() {
    return "test-" + ++keysMade;
  }

  NodeProcess anyNode() {
    List<NodeProcess> up = cluster.machines().stream().flatMap(m -> m.node().stream()).toList();
    return dice.pick(up);
  }

  /** A socket on the owner's own node would not outlive the first crash of that owner. */
  NodeProcess anyNodeButOwnerOf(ObjectAddress object) {
    await(cluster::isAtFullStrength, "every shard to have an owner");
    Machine owner = cluster.candidateOf(cluster.shardOf(object)).orElseThrow();
    return dice.pick(
        cluster.machines().stream()
            .filter(it -> !it.equals(owner))
            .flatMap(it -> it.node().stream())
            .toList());
  }

  void crash(NodeProcess process) {
    await(cluster::isAtFullStrength, "every shard to have an owner");
    for (Machine machine : cluster.machines()) {
      if (machine.node().equals(Optional.of(process))) {
        restart(machine);
      }
    }
  }

  private void restart(Machine machine) {
    machine.cutPower();
    machine.start();
    await(() -> machine.node().isPresent() && cluster.isAtFullStrength(), "a node's return");
  }

  Service service(String destination) {
    Service service = services.get(destination);
    if (service == null) {
      throw new IllegalArgumentException(destination + " is none of " + services.keySet());
    }
    return service;
  }

  void crashOwner(ObjectAddress object) {
    int shard = cluster.shardOf(object);
    await(cluster::isAtFullStrength, "every shard to have an owner");
    Machine owner = cluster.candidateOf(shard).orElseThrow();
    owner.cutPower();
    await(() -> cluster.service(shard).isPresent(), "another node to take " + object + " over");
    owner.start();
    await(() -> owner.node().isPresent() && cluster.isAtFullStrength(), "its return");
  }

  /** Restarts the nodes in turn, so that for a while both versions own objects. */
  void upgradeTo(AppDefinition next) {
    addServices(next);
    cluster.install(next);
    for (Machine machine : cluster.machines()) {
      await(cluster::isAtFullStrength, "every shard to have an owner");
      restart(machine);
    }
    application = next;
  }

  void advance(Duration time) {
    if (time.isNegative()) {
      throw new IllegalArgumentException("time cannot go back: " + time);
    }
    if (time.compareTo(BETWEEN_LEAPS.multipliedBy(STRIDES)) <= 0) {
      scheduler.runFor(time.toNanos());
      return;
    }
    long endMillis = now().plus(time).toEpochMilli();
    long strideMillis = time.toMillis() / STRIDES;
    while (now().toEpochMilli() < endMillis) {
      if (stops.nextMillis(now().toEpochMilli()) > now().toEpochMilli()) {
        finishAttempts(stepBefore(endMillis));
        leapTowards(
            Math.min(now().toEpochMilli() + strideMillis, endMillis) - BETWEEN_LEAPS.toMillis());
      }
      scheduler.runFor(stepBefore(endMillis).toNanos());
    }
  }

  private void leapTowards(long landingMillis) {
    if (agenda.isCurrent()) {
      long nowMillis = now().toEpochMilli();
      long stopMillis = Math.min(stops.nextMillis(nowMillis), agenda.nextDueMillis());
      leap(Math.min(landingMillis, stopMillis) - nowMillis);
    }
  }

  private Duration stepBefore(long endMillis) {
    long leftMillis = endMillis - now().toEpochMilli();
    return Duration.ofMillis(Math.clamp(leftMillis, 0, BETWEEN_LEAPS.toMillis()));
  }

  /**
   * To a node, a leap during an attempt is a jump of its clock, which puts the call in doubt and
   * stops the timers that guard it. New attempts end at once meanwhile, or some might always
   * overlap.
   */
  private void finishAttempts(Duration patience) {
    serviceDistance = Duration.ZERO;
    var _ =
        scheduler.runUntil(
            () ->
                cluster.machines().stream()
                    .flatMap(machine -> machine.node().stream())
                    .noneMatch(NodeProcess::hasAttemptUnderWay),
            patience.toNanos());
    serviceDistance = Service.DISTANCE;
  }

  private void leap(long millis) {
    leapt = leapt.plusMillis(Math.max(0, millis));
    for (Machine machine : cluster.machines()) {
      machine.setClockError(leapt.toMillis());
      // An idle node looks at its timers only now and then, which would be many leaps later.
      machine.node().ifPresent(process -> process.post(Node::tick));
    }
  }

  Instant now() {
    return Instant.ofEpochMilli(cluster.wallMillis() + leapt.toMillis());
  }

  void after(Duration delay, Runnable action) {
    scheduler.after(delay.toNanos(), action);
  }

  void await(BooleanSupplier done, String what) {
    await(done, what, Duration.ZERO);
  }

  void await(BooleanSupplier done, String what, Duration mayTake) {
    Duration patience = PATIENCE.plus(mayTake);
    if (!scheduler.runUntil(done, patience.toNanos())) {
      throw new AssertionError("waited " + patience.toSeconds() + " s in vain for " + what);
    }
  }

  private void addServices(AppDefinition of) {
    of.destinations().forEach(to -> services.putIfAbsent(to.name(), new Service()));
  }

  private void call(CallTransport.Attempt attempt, Consumer<CallTransport.Outcome> done) {
    Service service = service(attempt.destination().name());
    after(
        serviceDistance,
        () -> {
          CallTransport.Outcome outcome = service.receive(attempt);
          note(attempt, outcome);
          after(serviceDistance, () -> done.accept(outcome));
        });
  }

  private void note(CallTransport.Attempt attempt, CallTransport.Outcome outcome) {
    long nowMillis = now().toEpochMilli();
    switch (outcome) {
      case CallTransport.Answered it when attempt.destination().answers().test(it.status()) ->
          stops.onAnswer(attempt.idempotencyKey(), nowMillis);
      case CallTransport.Answered refusal ->
          stops.onFailedAttempt(
              attempt.idempotencyKey(),
              nowMillis,
              RetryAfter.notBeforeMillis(refusal.headers(), nowMillis));
      default -> stops.onFailedAttempt(attempt.idempotencyKey(), nowMillis, nowMillis);
    }
  }
}
