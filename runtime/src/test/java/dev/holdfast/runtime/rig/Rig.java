package dev.holdfast.runtime.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.json.Json;
import dev.holdfast.replication.cluster.Fate;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Loads;
import dev.holdfast.runtime.node.shard.ShardEngine;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.port.AnswerFile;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.port.TimeLimit;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.runtime.routing.Detours;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.serving.feed.Feeds;
import dev.holdfast.runtime.serving.request.Ingress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The runtimes of three nodes and one shard of {@link Thing}s, on one thread. A test plays the part
 * of replication, the network, the clock and the outside service. Node {@code a} starts as the
 * owner; node {@code outsider} is no voter.
 */
public final class Rig implements Clock {
  public static final Destination SERVICE = Destination.at("service", URI.create("http://service"));

  /** So small that a few dozen rows need paging. */
  public static final Limits TINY_WINDOWS = limits(16 << 10, Limits.DEFAULTS.nodeCacheBytes());

  public final MemoryStore store = new MemoryStore();

  /** A handler throws when it is given one of these. */
  public final Set<String> poison = new HashSet<>();

  /** What has been heard of the ends of earlier owners. */
  public final Map<Peer, Fate> fates = new HashMap<>();

  /** Attempts at calls, until the test takes them. */
  public final List<Call> calls = new ArrayList<>();

  /** Frames that {@link #intercept} has kept from arriving. */
  public final List<Frame> intercepted = new ArrayList<>();

  /** Attempts that a real transport could still be holding, for want of a flush. */
  public int unflushedCalls;

  /** How many attempts the transport says that it can carry. */
  public int capacity = Integer.MAX_VALUE;

  public boolean isShutOut;

  public Runnable onRecall = () -> {};
  public Runnable onAskForMore = () -> {};

  public Predicate<Frame> intercept = _ -> false;
  public Consumer<Call> service = calls::add;

  /** Returns true if it keeps a worker's task, to run it later. */
  public Predicate<Runnable> stallsWorker = _ -> false;

  /** Runs within the turn whenever a timer, a message or an answer adds a line to a diary. */
  public Consumer<String> onLine = _ -> {};

  /** What each new {@link Thing} declares besides. Replace it and take over, to change the jar. */
  public Consumer<Context> declarations = _ -> {};

  /** Nothing, so that sizes do not depend on which classes the JVM has yet to load. */
  public LongSupplier allocatedBytes = () -> 0;

  /** Is offered each task that a worker is about to run, and returns whether it keeps it. */
  public Predicate<Runnable> delaysWork = _ -> false;

  /** Carries out each post to the loop, so that a worker can stall before or after it. */
  public Consumer<Runnable> aroundPost = Runnable::run;

  /** Since when the transport's thread has stood still. */
  public OptionalLong unreadSinceNanos = OptionalLong.empty();

  /** How long the transport says that an answer may be on its way. */
  public Duration transit = Duration.ZERO;

  public boolean hasAnswerFiles = true;

  /** If not, new attempts wait in the transport, as for a connection. */
  public boolean writesCalls = true;

  /** While it is set, the calls' thread stands still, and its tasks wait here. */
  private @Nullable List<Runnable> stalledCallTasks;

  public HandLog log;
  public boolean isStateChecked = true;
  public boolean workersSpin;
  public int heapShortages;
  private final HandLoads loads = new HandLoads();

  /** The format that the cluster stores. */
  public int format = Integer.MAX_VALUE;

  /** The newest version of the links that the nodes share. */
  public int linkVersion = Integer.MAX_VALUE;

  public int constructed;
  public long wallOffsetMillis = 1_800_000_000_000L;
  public final Site a;
  public Site b;
  public Site outsider;

  private final AppDefinition application;
  private AppDefinition newestLoad;
  private final Limits limits;
  private final Random random = new Random(1);
  private final List<Function<Thing, Object>> scripts = new ArrayList<>();
  private final List<Site> sites = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> work = new ArrayDeque<>();
  private final int shardCount;
  private final SecondShard second = new SecondShard();
  private ShardMetadata record;
  private Runnable running;
  private long nanos;

  public record Frame(Site from, NodeId to, byte[] bytes) {}

  public record Call(CallTransport.Attempt attempt, Consumer<CallTransport.Outcome> done) {
    public String request() {
      return Json.read(attempt.body(), String.class);
    }

    public void answer(int status, String answer) {
      done.accept(new CallTransport.Answered(status, Json.write(answer)));
    }
  }

  /** What a client has been told so far: status 0 until it is told anything. */
  public static final class Answer {
    public int status;
    public String body;
    public Runnable giveUp;

    void accept(Response response) {
      if (status != 0) {
        throw new AssertionError("a request was answered twice");
      }
      status = response.status();
      body = new String(response.body(), UTF_8);
    }
  }

  public Rig() {
    this(Limits.DEFAULTS, SERVICE);
  }

  public Rig(Limits limits, Destination destination) {
    this(limits, destination, 1);
  }

  private Rig(Limits limits, Destination destination, int shardCount) {
    this.shardCount = shardCount;
    this.limits = limits;
    newestLoad = AppDefinition.of(app -> define(app, true).destination(destination), Map.of());
    application =
        newestLoad
            .withReloads(loads, _ -> Optional.empty())
            .withCheckedState(_ -> isStateChecked)
            .following(() -> newestLoad);
    List<ReplicaId> voters =
        List.of(new ReplicaId(new NodeId("a"), 1), new ReplicaId(new NodeId("b"), 1));
    record = ShardMetadata.initial(0, voters);
    a = new Site("a", 1);
    b = new Site("b", 1);
    outsider = new Site("outsider", 1);
    takeOver(a);
    outsider.map.learn(record);
  }

  /** Makes a rig with one more shard, for what shards share on a node. {@code a} owns both. */
  public static Rig withSecondShard(Destination destination) {
    var rig = new Rig(Limits.DEFAULTS, destination, 2);
    rig.second.record = ShardMetadata.initial(1, rig.record.voters());
    rig.takeOverSecondShard(rig.a);
    return rig;
  }

  public void takeOverSecondShard(Site successor) {
    if (second.log != null) {
      second.log.fence();
    }
    second.record = second.record.claimedBy(successor.self);
    a.map.learn(second.record);
    b.map.learn(second.record);
    second.log = new HandLog(second.record, second.store, fates, successor.shards);
    settle();
  }

  public MemoryStore storeOfOtherShards() {
    return second.store;
  }

  public int shardOf(String id) {
    return new ObjectAddress("thing", id).shard(a.map);
  }

  public static Limits limits(long windowBytes, long nodeCacheBytes) {
    Limits usual = Limits.DEFAULTS;
    return new Limits(
        usual.deadlineNanos(),
        usual.burstNanos(),
        usual.queueDelayNanos(),
        4 << 20,
        usual.objectCacheBytes(),
        nodeCacheBytes,
        usual.idleNanos(),
        windowBytes,
        usual.nodeWindowBytes(),
        usual.nodeViewBytes(),
        usual.feedFanOut(),
        usual.messageBacklog(),
        usual.keyLifeNanos());
  }

  /** For a client that leaves if it is kept waiting. It may be refused, but only with 429. */
  public boolean isServedAtOnce(Answer answer) {
    if (answer.status == 0) {
      answer.giveUp.run();
      settle();
    } else if (answer.status != 200 && answer.status != 429) {
      throw new AssertionError("a request got " + answer.status);
    }
    return answer.status == 200;
  }

  /** Makes a POST that runs {@code script}, which returns a {@link Reply} or the body of one. */
  public ObjectRequest post(String id, Function<Thing, Object> script) {
    return request("POST", id, script);
  }

  public ObjectRequest get(String id, Function<Thing, Object> script) {
    return request("GET", id, script);
  }

  /** Makes a PUT that adds to the count. It has a route of its own. */
  public ObjectRequest put(String id, byte[] count) {
    return new ObjectRequest(
        new ObjectAddress("thing", id), "PUT", "/things/" + id, count, null, false);
  }

  /** Has the owner run a turn, and lets things settle. */
  public Answer turn(String id, Consumer<Thing> script) {
    return owner()
        .send(
            post(
                id,
                thing -> {
                  script.accept(thing);
                  return "done";
                }));
  }

  public List<String> diary(String id) {
    String json = owner().send(get(id, Thing::diary)).body;
    return List.of(Json.read(json.getBytes(UTF_8), String[].class));
  }

  public List<ParkedEvent> parked() {
    var found = new ArrayList<ParkedEvent>();
    owner().shards.parked(found::addAll);
    settle();
    return found;
  }

  public List<TroubledCall> troubledCalls() {
    var found = new ArrayList<TroubledCall>();
    owner().shards.troubledCalls(found::addAll);
    settle();
    return found;
  }

  /** Returns the shard as its owner serves it, for an operator's commands. */
  public ShardEngine engine() {
    return owner().shards.serving(0);
  }

  public void retry(String id) {
    engine().objects().quarantine().resume(new ObjectAddress("thing", id));
    settle();
  }

  public long build() {
    return application.build();
  }

  public Site owner() {
    return site(record.owner().node());
  }

  /** Fences the owner and serves the shard at {@code successor}. Only the voters hear of it. */
  public void takeOver(Site successor) {
    beginTakeOver(successor);
    settle();
  }

  /** As {@link #takeOver}, but nothing runs yet. */
  public void beginTakeOver(Site successor) {
    if (log != null) {
      log.fence();
    }
    record = record.claimedBy(successor.self);
    a.map.learn(record);
    b.map.learn(record);
    log = new HandLog(record, store, fates, successor.shards);
  }

  /** A takeover after an operator has accepted a loss. The test sets the store back itself. */
  public void acceptLoss(Site successor) {
    record = record.acceptingLoss(record.voters(), LogPoint.ORIGIN).recovered();
    takeOver(successor);
  }

  /** The first takeover after the coordinator has been rebuilt. */
  public void rebuildCoordinator(Site successor) {
    record = record.rebuilt(new Generation(1, 1), _ -> true);
    takeOver(successor);
  }

  public void restartOutsider() {
    sites.remove(outsider);
    outsider = new Site("outsider", outsider.self.run() + 1);
    outsider.map.learn(record);
  }

  /** Replaces the load of the application with another, as a node does before it stops code. */
  public void reload() {
    newestLoad = newestLoad.withCheckedState(_ -> isStateChecked);
  }

  /** Within a turn: replaces the load that it runs, as a node does before it stops that turn. */
  public void replaceRunningLoad() {
    if (loads.sideLoad == null) {
      reload();
    } else {
      loads.sideLoad = null;
    }
  }

  /** Has the nodes run another build of the same code. */
  public void deploy(String name) {
    newestLoad = AppDefinition.of(app -> define(app, true).destination(SERVICE), Map.of(), name);
  }

  /** Restarts {@code b} with a jar that has a further destination, and gives it the shard. */
  public void restartWith(Destination further) {
    sites.remove(b);
    AppDefinition jar =
        AppDefinition.of(
            app -> {
              define(app, true).destination(SERVICE);
              app.destination(further);
            },
            Map.of());
    b = new Site("b", b.self.run() + 1, jar);
    takeOver(b);
  }

  /** Restarts {@code b} with a jar that makes no calls, and gives it the shard. */
  public void restartWithoutDestination(Consumer<Definition> more) {
    sites.remove(b);
    AppDefinition jar =
        AppDefinition.of(app -> more.accept(define(app, false)), Map.of())
            .withCheckedState(_ -> isStateChecked);
    b = new Site("b", b.self.run() + 1, jar);
    takeOver(b);
  }

  public void deliver(Frame frame) {
    site(frame.to).shards.forwarder().onFrame(frame.from.self, frame.bytes);
  }

  /** Takes away the worker that was last asked for, as if its turn hung, and returns its task. */
  public Runnable stallWorker() {
    return work.removeLast();
  }

  /** Runs everything that can run without time passing. */
  public void settle() {
    do {
      while (!tasks.isEmpty() || !work.isEmpty()) {
        boolean isWork = tasks.isEmpty();
        Runnable next = (isWork ? work : tasks).remove();
        if (!isWork || !delaysWork.test(next)) {
          run(next);
        }
      }
      sites.forEach(site -> site.shards.flush());
    } while (log.advance() || second.advance() || !tasks.isEmpty() || !work.isEmpty());
  }

  /** Lets time pass, in ticks of 10 ms. */
  public void passMillis(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      leap(Duration.ofMillis(10));
    }
  }

  /** Lets time pass, with no tick at all. */
  public void standStill(Duration time) {
    nanos += time.toNanos();
  }

  /** Lets time pass for all but the calls' thread. */
  public void stallCallsThread(long millis) {
    var waiting = new ArrayList<Runnable>();
    stalledCallTasks = waiting;
    passMillis(millis);
    stalledCallTasks = null;
    tasks.addAll(waiting);
  }

  /** Lets time pass, in one tick. */
  public void leap(Duration time) {
    standStill(time);
    sites.forEach(site -> site.shards.tick());
    settle();
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return wallOffsetMillis + nanos / 1_000_000;
  }

  /** Within a turn: reports it as greedy, and runs {@code proceed} once it may go on. */
  public void allocateMuch(Runnable proceed) {
    ((TurnTask) running).onGreedy(proceed);
    settle();
  }

  private void run(Runnable task) {
    Runnable outer = running;
    running = task;
    task.run();
    running = outer;
  }

  private Site site(NodeId node) {
    return sites.stream().filter(site -> site.self.node().equals(node)).findFirst().orElseThrow();
  }

  private ObjectRequest request(String method, String id, Function<Thing, Object> script) {
    scripts.add(script);
    String target = "/things/" + id + "/" + (scripts.size() - 1);
    return new ObjectRequest(
        new ObjectAddress("thing", id), method, target, new byte[0], null, false);
  }

  private Definition define(Definition app, boolean makesCalls) {
    app.type("thing", self -> construct(self, makesCalls))
        .get("/things/{id}/{script}", this::run)
        .put("/things/{id}", Long.class, (thing, count) -> Reply.ok(thing.count.add(count)))
        .post("/things/{id}/{script}", this::run);
    return app;
  }

  private Thing construct(Context self, boolean makesCalls) {
    constructed++;
    declarations.accept(self);
    return new Thing(self, this::written, makesCalls);
  }

  private void written(String line) {
    onLine.accept(line);
    if (poison.contains(line)) {
      throw new IllegalStateException("cannot stand " + line);
    }
  }

  private Reply run(Thing thing, Request request) {
    thing.request = request;
    Object result = scripts.get(Integer.parseInt(request.path("script"))).apply(thing);
    return result instanceof Reply reply ? reply : Reply.ok(result);
  }

  /** One node. */
  public final class Site implements Network {
    public final Peer self;
    public final Shards shards;
    public boolean hasFullLinks;
    private final ShardMap map = new ShardMap(shardCount);
    private final Ingress ingress;

    private Site(String name, long run) {
      this(name, run, application);
    }

    private Site(String name, long run, AppDefinition application) {
      self = new Peer(new NodeId(name), 1, run);
      var ports =
          new RuntimePorts(
              task -> aroundPost.accept(() -> tasks.add(task)),
              task -> {
                if (!stallsWorker.test(task)) {
                  work.add(task);
                }
              },
              Rig.this,
              random,
              new Outside(),
              RuntimeMetrics.NONE,
              TimeLimit.NONE,
              () -> workersSpin,
              () -> allocatedBytes.getAsLong(),
              () -> heapShortages,
              () -> format);
      var feeds =
          new Feeds(
              self.node(),
              application::build,
              map,
              this,
              Rig.this,
              (_, _) -> {},
              limits.nodeViewBytes(),
              limits.feedFanOut(),
              TimeLimit.NONE);
      shards =
          new Shards(
              self,
              map,
              new Detours(self.node(), this, Rig.this, (_, _) -> {}),
              new Stores(),
              application,
              feeds.subscribers(),
              ports,
              limits);
      ingress = new Ingress(shards.forwarder(), shards.replyWaiters(), ports);
      sites.add(this);
    }

    /** Submits a request, and lets things settle. */
    public Answer send(ObjectRequest request) {
      Answer answer = submit(request);
      settle();
      return answer;
    }

    /** Submits a request, and runs nothing yet. */
    public Answer submit(ObjectRequest request) {
      var answer = new Answer();
      answer.giveUp = ingress.submit(request, answer::accept);
      return answer;
    }

    @Override
    public void send(NodeId to, Lane lane, byte[] bytes) {
      var frame = new Frame(this, to, bytes);
      if (intercept.test(frame)) {
        intercepted.add(frame);
      } else {
        tasks.add(() -> deliver(frame));
      }
    }

    @Override
    public boolean speaks(NodeId node, int version) {
      return version <= linkVersion;
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return !hasFullLinks;
    }
  }

  private final class HandLoads implements Loads {
    private @Nullable AppDefinition sideLoad;

    @Override
    public AppDefinition newest() {
      return sideLoad == null ? newestLoad : sideLoad;
    }

    @Override
    public <R> R aside(Supplier<R> turn) {
      sideLoad = newestLoad.withCheckedState(_ -> isStateChecked);
      R result = turn.get();
      sideLoad = null;
      return result;
    }
  }

  private static final class SecondShard {
    final MemoryStore store = new MemoryStore();
    ShardMetadata record;
    HandLog log;

    boolean advance() {
      return log != null && log.advance();
    }
  }

  private final class Stores implements StoreReader {
    @Override
    public byte[] get(int shard, byte[] key) {
      return (shard == 0 ? store : second.store).get(shard, key);
    }

    @Override
    public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
      (shard == 0 ? store : second.store).scan(shard, from, to, cursor);
    }
  }

  private final class Outside implements CallTransport {
    @Override
    public Executor thread() {
      return task -> (stalledCallTasks == null ? tasks : stalledCallTasks).add(task);
    }

    @Override
    public Optional<AnswerFile> newAnswerFile() {
      return hasAnswerFiles ? Optional.of(new FakeAnswerFile()) : Optional.empty();
    }

    @Override
    public void send(Attempt attempt, Consumer<Outcome> done) {
      unflushedCalls++;
      if (writesCalls) {
        attempt.room().onSent(() -> {});
      }
      service.accept(new Call(attempt, end -> tasks.add(() -> done.accept(end))));
    }

    @Override
    public void flush() {
      unflushedCalls = 0;
    }

    @Override
    public long transitNanos(Destination destination) {
      return transit.toNanos();
    }

    @Override
    public int capacity(Destination destination) {
      return capacity;
    }

    @Override
    public boolean isShutOut(Destination destination) {
      return isShutOut;
    }

    @Override
    public void askForMore(Destination destination) {
      onAskForMore.run();
    }

    @Override
    public void recall(Destination destination) {
      onRecall.run();
    }

    @Override
    public long unreadNanos(Destination destination) {
      return unreadSinceNanos.stream().map(it -> nanos - it).sum();
    }
  }
}
