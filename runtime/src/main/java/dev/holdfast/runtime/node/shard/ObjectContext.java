package dev.holdfast.runtime.node.shard;

import dev.holdfast.api.Call;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cancellation;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.api.Timers;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.runtime.object.turn.Instance;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.serving.feed.LastWriter;
import dev.holdfast.runtime.serving.feed.ObjectFeed;
import dev.holdfast.runtime.serving.feed.ReadSource;
import dev.holdfast.runtime.serving.feed.RecentChanges;
import dev.holdfast.runtime.serving.feed.ViewSource;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.SchemaTable;
import dev.holdfast.runtime.state.StateNames;
import dev.holdfast.runtime.state.StoredCell;
import dev.holdfast.runtime.state.StoredCounter;
import dev.holdfast.runtime.state.StoredMap;
import dev.holdfast.runtime.work.call.CallKind;
import dev.holdfast.runtime.work.call.HttpCallKind;
import dev.holdfast.runtime.work.call.ShardCalls;
import dev.holdfast.runtime.work.message.Correspondence;
import dev.holdfast.runtime.work.timer.ShardTimers;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** What an author's constructor is given: it ties each declaration to the object and its shard. */
final class ObjectContext implements Context {
  private final ShardEngine shard;
  private final Turn turn;
  private final Instance instance;
  private final Correspondence messages;
  private final SchemaTable schemas;
  private final LastWriter lastWriter;
  private final StateNames stateNames = new StateNames();

  ObjectContext(ShardEngine shard, Turn turn, Instance instance) {
    this.shard = shard;
    this.turn = turn;
    this.instance = instance;
    schemas = new SchemaTable(turn.state());
    lastWriter = shard.lastWriter(ownCell("#build"), ownCell("#epoch"));
    instance.recordsIn(lastWriter);
    messages = new Correspondence(turn, instance, shard.messages(), shard.askedQuestions());
  }

  @Override
  public String id() {
    return turn.address().id();
  }

  @Override
  public Instant now() {
    turn.state().requireTurn();
    return Instant.ofEpochMilli(turn.wallMillis());
  }

  @Override
  public String timeline() {
    return shard.timeline();
  }

  @Override
  public void delete() {
    turn.delete();
    ShardTimers.deleteAll(turn);
    shard.sockets().deleteAll(turn);
  }

  @Override
  public <V> Cell<V> cell(String name, Class<V> type) {
    return new StoredCell<>(turn.state(), schemas, declareState(Layout.CELLS, name), name, type);
  }

  @Override
  public Counter counter(String name) {
    return new StoredCounter(cell(name, Long.class), 0);
  }

  @Override
  public <K, V> OrderedMap<K, V> map(String name, Class<K> keyType, Class<V> valueType) {
    return new StoredMap<>(
        turn.state(),
        schemas,
        stateNames(),
        declareState(Layout.MAPS, name),
        name,
        keyType,
        valueType);
  }

  @Override
  public Timers timers(String name, Consumer<String> handler) {
    return ShardTimers.declare(turn, instance, ObjectAddress.requireName(name), handler);
  }

  @Override
  public <Q, A> Calls<Q> calls(
      String name,
      String destination,
      Class<Q> requestType,
      Class<A> answerType,
      BiConsumer<Q, A> handler) {
    var kind =
        new CallKind<>(
            ObjectAddress.requireName(name),
            destination,
            requestType,
            answerType,
            handler,
            turn.state(),
            schemas);
    return shard.calls().declare(turn, instance, kind);
  }

  @Override
  public <M> HttpCaller<M> httpCaller(
      String name, String destination, Class<M> memoType, BiConsumer<M, CallResult> handler) {
    var kind =
        new HttpCallKind<>(
            ObjectAddress.requireName(name), destination, memoType, handler, turn.state(), schemas);
    return shard.calls().declare(turn, instance, kind);
  }

  @Override
  public Sockets sockets(
      String name, BiConsumer<Socket, SocketMessage> onMessage, Consumer<Socket> onClose) {
    return shard
        .sockets()
        .declare(turn, instance, ObjectAddress.requireName(name), onMessage, onClose);
  }

  @Override
  public PendingReply defer(Duration deadline, Reply otherwise) {
    return shard.replies().defer(turn, deadline, otherwise);
  }

  @Override
  public boolean reply(PendingReply pending, Reply reply) {
    return shard.replies().reply(turn, pending, reply);
  }

  @Override
  public Cancellation cancel(Call call) {
    return ShardCalls.cancel(turn, call);
  }

  @Override
  public <M> void on(Message<M> message, Consumer<M> handler) {
    messages.on(message, handler);
  }

  @Override
  public <Q, A> void on(Question<Q, A> question, Function<Q, A> handler) {
    messages.on(question, handler);
  }

  @Override
  public <M> Sender<M> sender(Message<M> message) {
    return messages.sender(message);
  }

  @Override
  public <Q, A> Sender<Q> asker(String name, Question<Q, A> question, BiConsumer<Q, A> handler) {
    return messages.asker(name, question, handler);
  }

  @Override
  public <V, C> Publisher<C> publisher(Feed<V, C> feed, Supplier<Optional<V>> view) {
    return publisherOf(feed, ViewSource.of(view));
  }

  @Override
  public <V, C> Publisher<C> publisher(Feed<V, C> feed, BooleanSupplier exists, Supplier<V> view) {
    return publisherOf(feed, ViewSource.of(exists, view));
  }

  @Override
  public <V, C> void view(Feed<V, C> feed, Publisher<C> changes, Supplier<V> view) {
    if (!(changes instanceof ObjectFeed<?, C> published)) {
      throw new IllegalArgumentException(feed.name() + " must follow a publisher of this object");
    }
    instance.register(ReadSource.class, feed.name(), published.readSource(feed, view));
  }

  private <V, C> Publisher<C> publisherOf(Feed<V, C> feed, ViewSource<V> view) {
    Key versionKey = Layout.FEED_VERSIONS.name(ObjectAddress.requireName(feed.name()));
    instance.register(Key.class, feed.name(), versionKey);
    Counter version =
        new StoredCounter(
            new StoredCell<>(turn.state(), schemas, Layout.FEED_VERSIONS, feed.name(), Long.class),
            turn.life().feedFloor());
    Counter revision = counter(feed.name() + StateNames.REVISION);
    var recent = map(feed.name() + StateNames.RECENT, Integer.class, RecentChanges.Run.class);
    stateNames.addFeed(feed.name());
    lastWriter.alsoSets(ownCell(feed.name() + StateNames.FEED_MARK));
    Schema changes = Codec.of(feed.changeType()).schema();
    var publisher =
        new ObjectFeed<>(
            turn.address(),
            feed,
            view,
            shard.lineageOf(
                turn.life(),
                lastWriter.declareFeed(() -> turn.life().isEmptyIn(turn.state())),
                changes),
            new ObjectFeed.Stored(
                version,
                revision,
                recent,
                schemas.numbering(feed.name() + "[change]", changes),
                turn.state()::format),
            turn::emit,
            shard.subscribers(),
            shard.objects().ports().clock());
    instance.publishes(publisher);
    if (feed instanceof Feed.Json) {
      instance.register(ReadSource.class, feed.name(), publisher.readSource(feed));
    }
    return instance.register(ObjectFeed.class, feed.name(), publisher);
  }

  StateNames stateNames() {
    return stateNames;
  }

  /** Returns a cell of the runtime's, whose name no author may use. */
  private Cell<Long> ownCell(String name) {
    return new StoredCell<>(turn.state(), schemas, Layout.CELLS, name, Long.class);
  }

  /** Returns {@code part}. */
  private Key declareState(Key part, String name) {
    stateNames.add(part, name);
    return instance.register(Key.class, name, part);
  }
}
