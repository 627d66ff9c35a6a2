package dev.holdfast.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * An object's view of itself, handed to its constructor.
 *
 * <p>State and handlers are declared in the constructor, each under a name that must never change:
 * a timer set by one version of the code may fire in the next. The context and all that it returns
 * may be used only by that constructor and by the object's own turns, on their thread.
 *
 * <h2>Stored values</h2>
 *
 * <p>State, messages and the requests of calls may be a {@code boolean}, {@code int}, {@code long},
 * {@code double} (or their boxes), {@code String}, {@code BigDecimal}, {@code Instant}, {@code
 * Duration}, {@code UUID}, an enum, {@code byte[]}, {@code int[]}, {@code long[]}, or a record of
 * those. A record's components may also be null, or a {@code List}, {@code Map} or {@code Optional}
 * of stored values.
 *
 * <p>An {@code Optional} may not be null, and records may have 64 components and nest 100 deep.
 * Whatever is accepted reads back the same on any node, even text that is cut in the middle of a
 * surrogate pair. A value is copied as it is stored, so changing an array afterwards changes
 * nothing. One that would not read back the same is refused, as when a record's constructor would
 * change its own result again. A record's fields are stored, whatever its accessors show. A map
 * keeps its order and finds the same keys, if it goes by {@code equals}, by its keys' natural order
 * or by {@link String#CASE_INSENSITIVE_ORDER}, in either direction. Any other comparator is code,
 * as is a {@code get} from outside the JDK. Such a map is refused, as is an {@code
 * IdentityHashMap}, unless its record's constructor makes it. If only its order matters, store a
 * {@code LinkedHashMap} copy.
 *
 * <p>Components and enum constants are matched by name, and a later version may add, reorder and
 * {@linkplain Retired retire} them. A jar uses a value only if it knows all of it: otherwise the
 * turn is undone, whatever its handler catches, and its event waits for a jar that does. A node
 * refuses a jar that changes a type, or seems to rename something: see {@link StoredAs} and
 * docs/upgrading.md.
 */
public interface Context {
  /** Returns the object's id. */
  String id();

  /**
   * Returns the owner's wall-clock time at the start of this turn. It can step back when the clock
   * is set or the owner changes, so order things by a {@link Counter}.
   */
  Instant now();

  /**
   * Returns a name that changes whenever an operator restores a backup, accepts a loss or rebuilds
   * the coordinator, and so may have taken this object's state back in time. It is empty until
   * then, and afterwards has up to 40 letters, digits and dots. No name is ever used again. It
   * cannot see a rollback of disks that nothing notices: when all of a shard's go back together
   * with a reboot, and either lose only the last few seconds or take the coordinator back with
   * them. That looks like a power cut, so operators must restore a backup, and never roll machines
   * back to snapshots.
   *
   * <p>Counters go back with the state, while clients and services remember the numbers that they
   * were given. So an id that must never be given out twice needs this name beside the number.
   */
  String timeline();

  /**
   * Deletes this object as the turn ends, at about the same cost whatever its size. The next turn
   * finds it as if new, with a new instance. Like any change, this is saved with its turn or not at
   * all, and nobody hears of it before.
   *
   * <ul>
   *   <li>Cells, counters, maps and timers go, with whatever this turn puts in them.
   *   <li>Calls and messages that the object has sent are still delivered, this turn's too. The
   *       answers to its calls and questions are dropped.
   *   <li>Messages to the object are still handled once and in order, by the empty object.
   *   <li>Idempotency keys and their replies last as long as ever, so a late repeat runs nothing.
   *   <li>Watchers get the whole view again at a higher version, or are sent away if there is none.
   *   <li>Sockets are closed, and deferred replies get the answer that their deadline brings.
   *   <li>The id stays on disk, with a count for each object that it has exchanged messages with.
   * </ul>
   */
  void delete();

  /** Declares a single value. */
  <V> Cell<V> cell(String name, Class<V> type);

  /** Declares a number that starts at 0. */
  Counter counter(String name);

  /**
   * Declares a map, which may be larger than memory.
   *
   * @param keyType {@code Integer} or {@code Long}, in numeric order, or {@code String}, in the
   *     order of its code points and of at most 1,024 bytes in UTF-8
   */
  <K, V> OrderedMap<K, V> map(String name, Class<K> keyType, Class<V> valueType);

  /**
   * Declares a family of timers.
   *
   * @param handler is given the name of the timer that fired
   */
  Timers timers(String name, Consumer<String> handler);

  /**
   * Declares a kind of call to an outside service.
   *
   * @param destination the name of a declared {@link Destination}
   * @param handler is given what was sent and what came back
   */
  <Q, A> Calls<Q> calls(
      String name,
      String destination,
      Class<Q> requestType,
      Class<A> answerType,
      BiConsumer<Q, A> handler);

  /**
   * Declares a kind of call that needs more of HTTP than a {@code POST} of JSON.
   *
   * @param destination the name of a declared {@link Destination}
   * @param handler is given the call's memo and how it ended
   */
  <M> HttpCaller<M> httpCaller(
      String name, String destination, Class<M> memoType, BiConsumer<M, CallResult> handler);

  /**
   * Ends one of this object's calls, as part of this turn. Its handler never runs, no timer waits
   * for it any longer, and once the turn is saved it is not repeated.
   */
  Cancellation cancel(Call call);

  /**
   * Puts off a reply until a later turn. The handler returns the result, and its client waits while
   * the object serves others. The wait is saved with this turn, so a repeat under the request's key
   * gets the same final answer, on any node and after any change of owner.
   *
   * <p>A client whose node has no room to keep it waiting, or cannot reach the object, gets 503.
   *
   * @param deadline from {@link #now}, of 30 minutes at most
   * @param otherwise the answer if no turn has replied by the deadline. It waits for no call, so it
   *     must not say that a call has failed.
   */
  PendingReply defer(Duration deadline, Reply otherwise);

  /**
   * Gives the answer to a reply that this object has put off, as part of this turn. Returns false,
   * and has no effect, if it has an answer already or its deadline has passed.
   */
  boolean reply(PendingReply pending, Reply reply);

  /** Declares how this object handles a message that is addressed to its type. */
  <M> void on(Message<M> message, Consumer<M> handler);

  /** Declares how this object answers a question that is addressed to its type. */
  <Q, A> void on(Question<Q, A> question, Function<Q, A> handler);

  /** Declares that this object sends a message. */
  <M> Sender<M> sender(Message<M> message);

  /**
   * Declares that this object asks a question.
   *
   * @param handler is given what was asked and the answer, exactly once, in a later turn
   */
  <Q, A> Sender<Q> asker(String name, Question<Q, A> question, BiConsumer<Q, A> handler);

  /**
   * Declares that this object has two-way WebSockets. It may do so once.
   *
   * @param name is shared with the families of timers, since a close is handled like a timer
   * @param onClose is given each accepted socket once, after its last message
   */
  Sockets sockets(
      String name, BiConsumer<Socket, SocketMessage> onMessage, Consumer<Socket> onClose);

  /**
   * Declares that this object publishes a feed.
   *
   * @param view runs when a relay needs the whole view. While the feed is watched, it also runs at
   *     the end of every turn that publishes, to see that there still is one. It must only read,
   *     and depend only on stored state. While it gives nothing there is nothing to watch: watchers
   *     are sent away, and new ones get 404. They may get the changes of the turn that withdraws
   *     the view, but none that a later turn makes before it is back.
   */
  <V, C> Publisher<C> publisher(Feed<V, C> feed, Supplier<Optional<V>> view);

  /**
   * Like {@link #publisher(Feed, Supplier)}, for a view that is too dear to make in every turn.
   *
   * @param exists says whether there is a view, and is all that a turn which publishes runs
   * @param view makes the view, and runs only if there is one
   */
  <V, C> Publisher<C> publisher(Feed<V, C> feed, BooleanSupplier exists, Supplier<V> view);

  /**
   * Declares a second view of a publisher's changes, for routes to be {@linkplain
   * ObjectType#fromView answered from}. It has that publisher's versions, exists while that one's
   * view does, and costs a turn nothing more. It cannot be watched.
   *
   * @param feed a {@linkplain Feed#json JSON feed} with a name of its own
   * @param view must only read, and depend only on stored state
   */
  <V, C> void view(Feed<V, C> feed, Publisher<C> changes, Supplier<V> view);
}
