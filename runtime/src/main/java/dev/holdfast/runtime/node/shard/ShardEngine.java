package dev.holdfast.runtime.node.shard;

import dev.holdfast.api.Cell;
import dev.holdfast.codec.Schema;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.FormerNames;
import dev.holdfast.runtime.backup.upload.DatedShard;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.InternalEventSource;
import dev.holdfast.runtime.object.turn.Label;
import dev.holdfast.runtime.object.turn.MailboxSender;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.ShardQueues;
import dev.holdfast.runtime.queue.parking.Keepers;
import dev.holdfast.runtime.queue.parking.Notice;
import dev.holdfast.runtime.queue.parking.ParkedEvents;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import dev.holdfast.runtime.routing.Sender;
import dev.holdfast.runtime.serving.feed.LastWriter;
import dev.holdfast.runtime.serving.feed.Lineage;
import dev.holdfast.runtime.serving.feed.Subscribers;
import dev.holdfast.runtime.serving.feed.Tenures;
import dev.holdfast.runtime.serving.listing.ShardLister;
import dev.holdfast.runtime.serving.reply.Await;
import dev.holdfast.runtime.serving.reply.DeferredReplies;
import dev.holdfast.runtime.serving.request.RequestEvent;
import dev.holdfast.runtime.serving.request.RequestKeys;
import dev.holdfast.runtime.serving.socket.ShardSockets;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Life;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.state.RenameGuard;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.work.call.ParkedAnswers;
import dev.holdfast.runtime.work.call.ShardCalls;
import dev.holdfast.runtime.work.message.AskedQuestions;
import dev.holdfast.runtime.work.message.DeliveryEvent;
import dev.holdfast.runtime.work.message.Inbox;
import dev.holdfast.runtime.work.message.ShardMessages;
import dev.holdfast.runtime.work.timer.ShardTimers;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One shard in one ownership: its objects, and the keys, timers and outboxes that they share. */
public final class ShardEngine {
  private final AppDefinition application;
  private final Subscribers subscribers;
  private final Tenures tenures;
  private final long timelineEpoch;
  private final String timeline;
  private final Origin origin;
  private final DatedShard dated;
  private final Rota.Place place;
  private final ObjectHost objects;
  private final ParkedEvents parked;
  private final RequestKeys keys;
  private final DeferredReplies replies;
  private final ShardSockets sockets;
  private final ShardLister shardLister;
  private final Confirmations confirmations;
  private final ShardTimers timers;
  private final ShardQueues queues;
  private final ShardMessages messages;
  private final ShardCalls calls;
  private int invocations;
  private long invocationsTaken;

  /** Workers read it for each request, so it is not a field beside {@link #invocations}. */
  private final AtomicBoolean shortOfDisk = new AtomicBoolean();

  private final BooleanSupplier isShortOfDisk = shortOfDisk::get;

  ShardEngine(Ownership ownership, ShardStore store, Head head, Shards node) {
    application = node.application();
    subscribers = node.subscribers();
    tenures = new Tenures(ownership.epoch(), node.ports().format());
    timelineEpoch = node.timelineEpochOf(ownership.shard());
    origin = Origin.of(head);
    dated = node.backup().open(ownership, head, timelineEpoch);
    timeline = origin.timeline(timelineEpoch, node.timelineGeneration());
    place = node.rota().newPlace();
    objects =
        new ObjectHost(
            ownership,
            place,
            store,
            head,
            node.activations(),
            node.ports(),
            application,
            this::construct,
            new EventSources(),
            this::retryParked);
    parked = new ParkedEvents(objects, head, new AllKeepers());
    keys = new RequestKeys(objects, head, node.keyAges(), node.refusalRoom());
    replies = new DeferredReplies(keys, node.replyNotifier(), timeline() + "-" + ownership.epoch());
    sockets =
        new ShardSockets(
            objects,
            node.socketSessions(),
            timeline(),
            isShortOfDisk,
            application.router().typesWithSockets());
    shardLister = new ShardLister(objects);
    confirmations = new Confirmations(ownership);
    queues = new ShardQueues(objects, origin.ordinalOf(ownership), this::factoryOf);
    calls = new ShardCalls(objects, queues, node.dispatchers());
    timers = new ShardTimers(parked, node.ports().clock());
    messages = new ShardMessages(objects, queues, node.forwarder(), node.messages(), dated);
    place.begin(this);
  }

  /** Returns what runs the shard's objects. */
  public ObjectHost objects() {
    return objects;
  }

  /** Stops an object. It says so once that is committed, and nothing if fenced first. */
  public void suspend(ObjectAddress object, Runnable saved) {
    objects.quarantine().suspend(object);
    confirmations.await(saved);
  }

  /** Lets an object run, and begins to try its parked events. It answers like {@link #suspend}. */
  public void resume(ObjectAddress object, Runnable saved) {
    objects.quarantine().resume(object);
    confirmations.await(saved);
  }

  /**
   * Deletes an event that is parked or quarantined, and has its object try the others. It answers
   * like {@link #suspend}.
   */
  public void drop(ObjectAddress object, String event, Runnable saved) {
    parked.drop(object, event, () -> objects.soon(() -> confirmations.await(saved)));
    parked.retry(object);
    objects.quarantine().drop(object, event);
  }

  /** Has a call sent now, and says whether there is such a call to send. */
  public void retryCall(ObjectAddress object, String id, Consumer<Boolean> found) {
    calls.retry(object, id, found);
  }

  /**
   * Ends a call without running its handler, so that the timers which guard it can fire. It says
   * whether there was such a call once that is committed, and nothing if the shard is fenced first.
   */
  public void endCall(ObjectAddress object, String id, Consumer<Boolean> ended) {
    calls.end(object, id, ended);
  }

  void setShortOfDisk(boolean shortOfDisk) {
    this.shortOfDisk.set(shortOfDisk);
  }

  void receive(Invocation invocation, Sender answer) {
    place.stir();
    invocations++;
    invocationsTaken++;
    Sender done = answer.after(() -> invocations--);
    switch (invocation) {
      case Invocation.Request(var request) -> receive(request, done);
      case Invocation.Delivery delivery ->
          objects.offer(
              delivery.object(),
              new DeliveryEvent(
                  delivery,
                  parked,
                  objects.ports().format().getAsInt(),
                  messages.onDelivery(delivery, done)));
      case Invocation.Answer passedOn ->
          done.accept(
              calls.take(passedOn)
                  ? Outcome.Receipt.ACCEPTED
                  : new Outcome.Refused(Refusal.BACKLOGGED));
    }
  }

  private void receive(ObjectRequest request, Sender done) {
    if (request.isListing()) {
      shardLister.ask(request, done);
      return;
    }
    if (request.method().equals(ObjectRequest.SOCKET)) {
      sockets.receive(request, done);
      return;
    }
    if (request.method().equals(Await.METHOD)) {
      objects.offer(request.object(), replies.eventOf(request, done));
      return;
    }
    RuntimeMetrics metrics = objects.ports().metrics();
    var event = new RequestEvent(request, application.router(), keys, metrics, isShortOfDisk, done);
    if (request.isProbe()) {
      subscribers().onArrival(request);
    }
    objects.offer(request.object(), event);
  }

  void advanced() {
    objects.advanced();
    shardLister.advanced();
    confirmations.advanced();
  }

  void fence() {
    dated.fence();
    place.end();
    objects.fence();
    shardLister.fence();
    confirmations.fence();
    sockets.fence();
    queues.fence();
  }

  int invocations() {
    return invocations;
  }

  long invocationsTaken() {
    return invocationsTaken;
  }

  void tick(long nowNanos) {
    objects.tick(nowNanos);
    parked.tick(nowNanos);
    keys.tick(nowNanos);
    sockets.tick(nowNanos);
    calls.tick(nowNanos);
    timers.reportTo(objects.ports().metrics());
    queues.tick();
    messages.tick(nowNanos);
  }

  /** Returns for how long a {@link #tick} would do nothing, unless the shard has an event. */
  long restNanos(long nowNanos) {
    if (!parked.isAtRest() || !messages.isAtRest()) {
      return 0;
    }
    return Math.min(
        Math.min(objects.restNanos(nowNanos), queues.restNanos()),
        Math.min(keys.restNanos(nowNanos), sockets.restNanos(nowNanos)));
  }

  void flush() {
    objects.flush();
    messages.flush();
  }

  Origin origin() {
    return origin;
  }

  Subscribers subscribers() {
    return subscribers;
  }

  LastWriter lastWriter(Cell<Long> storedBuild, Cell<Long> storedEpoch) {
    long build = application.build();
    return new LastWriter(storedBuild, storedEpoch, build, tenures.of(build));
  }

  Lineage lineageOf(Life life, long buildEpoch, Schema changes) {
    return new Lineage(application.build(), buildEpoch, timelineEpoch, life.number(), changes);
  }

  String timeline() {
    return timeline;
  }

  AskedQuestions askedQuestions() {
    return new AskedQuestions(origin.epochs() + timelineEpoch);
  }

  ShardQueues queues() {
    return queues;
  }

  /** Returns the messages that the shard has yet to deliver. */
  public ShardMessages messages() {
    return messages;
  }

  ShardSockets sockets() {
    return sockets;
  }

  DeferredReplies replies() {
    return replies;
  }

  ShardCalls calls() {
    return calls;
  }

  private QueueConsumer.Factory factoryOf(Lane.Kind kind) {
    return switch (kind) {
      case TIMERS -> timers;
      case CALLS -> calls;
      case MESSAGES -> messages;
    };
  }

  private void retryParked(ObjectAddress object) {
    parked.retry(object);
  }

  private Instance construct(Turn turn) {
    String type = turn.address().type();
    if (!application.hasType(type) && !application.retired().contains(type)) {
      throw new SchemaConflictException("this jar has no type called " + type);
    }
    FormerNames former = application.formerNamesOf(type, turn.application());
    var instance = new Instance(former::isRetired);
    var context = new ObjectContext(this, turn, instance);
    instance.constructed(turn.application().construct(type, context));
    var guard = new RenameGuard(context.stateNames(), former, turn.state(), turn.life());
    // Only this jar has written since its last instance was made, so once is enough.
    if (!turn.wasConstructedByItsBuild()) {
      turn.uncharged(guard::requireNoRename);
    }
    instance.endsTurnsWith(guard::endTurn);
    return instance;
  }

  /** The host and the queues each need the other, so the host is made first, with this. */
  private final class EventSources implements InternalEventSource.Keeper {
    @Override
    public InternalEventSource create(Turn turn, MailboxSender mailboxSender) {
      return queues.create(turn, mailboxSender);
    }

    @Override
    public void evicted(ObjectAddress object) {
      queues.evicted(object);
    }

    @Override
    public void givenUp(ObjectAddress object) {
      queues.givenUp(object);
    }
  }

  private static final class AllKeepers implements Keepers {
    @Override
    public void retry(Turn turn, Notice notice) {
      switch (notice.kind()) {
        case MESSAGE -> Inbox.unpark(turn, notice.subject()).run();
        case TIMER -> ShardTimers.retry(turn, notice);
        case ANSWER -> ParkedAnswers.retry(turn, notice);
      }
    }

    @Override
    public void drop(Turn turn, Notice notice) {
      switch (notice.kind()) {
        case MESSAGE -> Inbox.unpark(turn, notice.subject());
        case TIMER -> ShardTimers.drop(turn, notice);
        case ANSWER -> ParkedAnswers.drop(turn, notice);
      }
    }

    @Override
    public List<ParkedTimer> timersFrom(Turn turn, Key place, int most) {
      return ShardTimers.parkedFrom(turn, place, most);
    }

    @Override
    public List<Label> behind(Turn turn, Notice notice, int most) {
      return notice.kind() == Notice.Kind.MESSAGE && most > 0
          ? Inbox.behindFirst(turn, notice.subject(), most)
          : List.of();
    }
  }
}
