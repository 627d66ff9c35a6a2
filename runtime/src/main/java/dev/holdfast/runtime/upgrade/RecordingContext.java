package dev.holdfast.runtime.upgrade;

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
import dev.holdfast.codec.AnswerSchema;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.state.StoredCounter;
import dev.holdfast.runtime.state.StoredMap;
import dev.holdfast.runtime.upgrade.Declaration.Kind;
import dev.holdfast.runtime.upgrade.Uses.Use;
import dev.holdfast.runtime.work.call.HttpCallKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Shows a constructor an object that has no state, and records what the constructor declares. */
final class RecordingContext implements Context {
  private final String type;
  private final AppDefinition application;
  private final Uses uses;
  final List<Declaration> declared = new ArrayList<>();

  /** The class of the requests of each kind of call, by {@code type/name}. */
  final Map<String, Class<?>> requestTypes = new TreeMap<>();

  /** Why the values of some declarations cannot be stored. */
  final List<String> unstorable = new ArrayList<>();

  RecordingContext(String type, AppDefinition application, Uses uses) {
    this.type = type;
    this.application = application;
    this.uses = uses;
  }

  /** A number, because that is the id that the fewest constructors fail to parse. */
  @Override
  public String id() {
    return "0";
  }

  @Override
  public Instant now() {
    return Instant.EPOCH;
  }

  @Override
  public String timeline() {
    return "";
  }

  @Override
  public void delete() {
    refuse();
  }

  @Override
  public <V> Cell<V> cell(String name, Class<V> valueType) {
    declare(Kind.CELL, name, () -> schemasOf(valueType));
    return new EmptyCell<>();
  }

  @Override
  public Counter counter(String name) {
    return new StoredCounter(cell(name, Long.class), 0);
  }

  @Override
  public <K, V> OrderedMap<K, V> map(String name, Class<K> keyType, Class<V> valueType) {
    declare(
        Kind.MAP,
        name,
        () -> {
          StoredMap.requireKeyType(keyType);
          return schemasOf(keyType, valueType);
        });
    return new EmptyMap<>();
  }

  @Override
  public Timers timers(String name, Consumer<String> handler) {
    declare(Kind.TIMERS, name, List::of);
    uses.add(type + "/" + name, Use.TIMERS, Use.SOCKETS);
    return new Timers() {
      @Override
      public void set(String timer, Duration delay) {
        refuse();
      }

      @Override
      public void set(String timer, Duration delay, List<Call> guarded) {
        refuse();
      }

      @Override
      public void cancel(String timer) {
        refuse();
      }
    };
  }

  @Override
  public <Q, A> Calls<Q> calls(
      String name,
      String destination,
      Class<Q> requestType,
      Class<A> answerType,
      BiConsumer<Q, A> handler) {
    requestTypes.put(type + "/" + name, requestType);
    uses.add(type + "/" + name, Use.CALLS, Use.HTTP_CALLER);
    declare(
        Kind.CALLS,
        name,
        () -> {
          Json.requireSupported(requestType);
          Json.requireSupported(answerType);
          return schemasOfCalls(requestType, answerType);
        });
    return (_, _) -> {
      throw refusal();
    };
  }

  @Override
  public <M> HttpCaller<M> httpCaller(
      String name, String destination, Class<M> memoType, BiConsumer<M, CallResult> handler) {
    requestTypes.put(type + "/" + name, memoType);
    if (application.destinations().stream()
        .anyMatch(it -> it.name().equals(destination) && HttpCallKind.takesOnlySuccesses(it))) {
      uses.add(type + "/" + name, Use.HTTP_CALLER);
    } else {
      uses.add(type + "/" + name, Use.HTTP_CALLER, Use.CALLS);
    }
    declare(Kind.CALLS, name, () -> schemasOfCalls(memoType, Void.class));
    return (_, _) -> {
      throw refusal();
    };
  }

  @Override
  public Sockets sockets(
      String name, BiConsumer<Socket, SocketMessage> onMessage, Consumer<Socket> onClose) {
    declare(Kind.TIMERS, name, List::of);
    uses.add(type + "/" + name, Use.SOCKETS, Use.TIMERS);
    return new NoSockets();
  }

  @Override
  public PendingReply defer(Duration deadline, Reply otherwise) {
    throw refusal();
  }

  @Override
  public boolean reply(PendingReply pending, Reply reply) {
    throw refusal();
  }

  @Override
  public Cancellation cancel(Call call) {
    throw refusal();
  }

  @Override
  public <M> void on(Message<M> message, Consumer<M> handler) {
    declare(Kind.MESSAGE, message.name(), () -> schemasOf(message.type()));
  }

  @Override
  public <Q, A> void on(Question<Q, A> question, Function<Q, A> handler) {
    declare(
        Kind.QUESTION, question.name(), () -> schemasOf(question.type(), question.answerType()));
  }

  /** A message belongs to its receiver, which declares it with {@code on}. */
  @Override
  public <M> Sender<M> sender(Message<M> message) {
    return (_, _) -> refuse();
  }

  @Override
  public <Q, A> Sender<Q> asker(String name, Question<Q, A> question, BiConsumer<Q, A> handler) {
    declare(Kind.ASKER, name, () -> schemasOf(question.type(), question.answerType()));
    return (_, _) -> refuse();
  }

  /** Nothing of it is stored, and only nodes of one jar exchange it. */
  @Override
  public <V, C> void view(Feed<V, C> feed, Publisher<C> changes, Supplier<V> view) {}

  @Override
  public <V, C> Publisher<C> publisher(Feed<V, C> feed, BooleanSupplier exists, Supplier<V> view) {
    return publisher(feed, Optional::empty);
  }

  @Override
  public <V, C> Publisher<C> publisher(Feed<V, C> feed, Supplier<Optional<V>> view) {
    declare(
        Kind.FEED,
        feed.name(),
        () -> {
          if (feed instanceof Feed.Json) {
            Json.requireSupported(feed.viewType());
            Json.requireSupported(feed.changeType());
          }
          return schemasOf(feed.viewType(), feed.changeType());
        });
    return new Publisher<>() {
      @Override
      public long version() {
        return 0;
      }

      @Override
      public long publish(C change) {
        refuse();
        return 0;
      }
    };
  }

  private void declare(Kind kind, String name, Supplier<List<Schema>> schemas) {
    try {
      declared.add(new Declaration(kind, type + "/" + name, schemas.get()));
    } catch (IllegalArgumentException e) {
      unstorable.add("In %s/%s, %s.".formatted(type, name, e.getMessage()));
    }
  }

  private static List<Schema> schemasOf(Class<?>... types) {
    return Stream.of(types).map(it -> Codec.of(it).schema()).toList();
  }

  private static List<Schema> schemasOfCalls(Class<?> requestType, Class<?> answerType) {
    return List.of(Codec.of(requestType).schema(), AnswerSchema.of(answerType).schema());
  }

  private static void refuse() {
    throw refusal();
  }

  private static IllegalStateException refusal() {
    return new IllegalStateException("a constructor may not change or send anything");
  }

  private static final class NoSockets implements Sockets {
    @Override
    public Socket accept() {
      throw refusal();
    }

    @Override
    public void send(Socket socket, Object message) {
      refuse();
    }

    @Override
    public void sendToAll(Object message) {
      refuse();
    }

    @Override
    public void close(Socket socket, int code, String reason) {
      refuse();
    }
  }

  private static final class EmptyCell<V> implements Cell<V> {
    @Override
    public Optional<V> get() {
      return Optional.empty();
    }

    @Override
    public void set(V value) {
      refuse();
    }

    @Override
    public void replace(V value) {
      refuse();
    }

    @Override
    public void clear() {
      refuse();
    }
  }

  private static final class EmptyMap<K, V> implements OrderedMap<K, V> {
    @Override
    public void markCopiedFrom(String source) {
      refuse();
    }

    @Override
    public Optional<V> get(K key) {
      return Optional.empty();
    }

    @Override
    public void put(K key, V value) {
      refuse();
    }

    @Override
    public void replace(K key, V value) {
      refuse();
    }

    @Override
    public void remove(K key) {
      refuse();
    }

    @Override
    public List<Map.Entry<K, V>> first(int limit) {
      return List.of();
    }

    @Override
    public List<Map.Entry<K, V>> after(K key, int limit) {
      return List.of();
    }

    @Override
    public Iterable<Map.Entry<K, V>> entries() {
      return List.of();
    }
  }
}
