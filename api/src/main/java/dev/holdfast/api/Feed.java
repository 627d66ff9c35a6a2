package dev.holdfast.api;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A live picture of an object, pushed to watchers over WebSocket. The object's class usually holds
 * it as a constant and publishes to it through {@link Context#publisher}; {@link ObjectType#watch}
 * gives it a path.
 *
 * <p>A feed is a <b>view</b> and the <b>changes</b> to it, each of which raises its version by 1.
 * Once a change is saved, it is sent once to each node that has watchers. That node, the
 * <b>relay</b>, keeps a copy of the view and serves its own watchers from it, so that the object
 * does the same work for one watcher as for fifty thousand.
 *
 * <ul>
 *   <li>A watcher's first message is the whole view, as fresh as a read begun when it connected.
 *   <li>No watcher sees a version that is later lost, and versions never go back.
 *   <li>Changes are merged over a short tick. A watcher that falls far behind, or whose relay
 *       missed a change, may get the whole view again. One that keeps reading reaches the newest
 *       version, through any change of owner.
 *   <li>After an upgrade, or a turn that changes state and publishes nothing, relays fetch the view
 *       again. If it differs, or more has been published since, watchers get it whole, perhaps at
 *       the version that they already have.
 *   <li>A relay whose view has a component that the owner's lacks, as in a rolling upgrade, sends
 *       its watchers away and refuses new ones with 503. So do all relays while the owner's jar
 *       cannot read a value that the view is made of.
 *   <li>A relay that has lost touch with the object's replicas sends its watchers away, so that
 *       they can connect to another node.
 * </ul>
 *
 * @param <V> the view: a {@linkplain Context stored value} of at most 8 MiB
 * @param <C> a change: a stored value of at most 1 MiB
 */
public sealed interface Feed<V, C> {
  /** Returns what distinguishes this feed from all else that its object declares. */
  String name();

  /** Returns the class of the view. */
  Class<V> viewType();

  /** Returns the class of a change. */
  Class<C> changeType();

  /**
   * Returns a feed of JSON text messages: {@code {"version":7,"view":…}} for the whole view, and
   * {@code {"from":7,"version":9,"changes":[…,…]}} for all that followed the watcher's version.
   *
   * @param apply returns the view after a change. It runs on relays, so it must depend on nothing
   *     but its arguments. It may keep and change both.
   */
  static <V, C> Feed<V, C> json(
      String name, Class<V> viewType, Class<C> changeType, BiFunction<V, C, V> apply) {
    return new Json<>(name, viewType, changeType, apply);
  }

  /**
   * Returns a feed of binary messages, which the application merges and encodes itself.
   *
   * @param copier makes a relay's copy from a view, which it may keep and change
   */
  static <V, C> Feed<V, C> binary(
      String name, Class<V> viewType, Class<C> changeType, Function<V, Copy<C>> copier) {
    return new Binary<>(name, viewType, changeType, copier);
  }

  /**
   * A relay's copy of the view. It is used by one thread at a time, and each message that it
   * encodes is shared by all the watchers that need it. If it throws, or takes two seconds, its
   * watchers are disconnected.
   */
  interface Copy<C> {
    /** Brings the copy up by one version. It may keep {@code change}, and alter it. */
    void apply(C change);

    /** Encodes the whole view, which is at {@code version}. */
    byte[] encodeWhole(long version);

    /**
     * Encodes what a watcher at {@code from} needs to reach {@code version}.
     *
     * @param changes all that lie between the two, in order. The copy reflects them already, either
     *     by {@link #apply} or because it was made from a later view. Other messages are made from
     *     the same objects, so only read them.
     */
    byte[] encodeChanges(long from, long version, List<C> changes);
  }

  /** Answers a {@code GET} from a view: see {@link ObjectType#fromView}. */
  @FunctionalInterface
  interface Reader<V> {
    /**
     * Returns the reply that the route's own handler would give at {@code version}, or nothing to
     * leave the request to that handler.
     *
     * @param view is lent for this read alone. Its lists and maps refuse changes, and each array is
     *     copied when it is first reached. So keep a large array in a list of small ones.
     */
    Optional<Reply> read(V view, long version, Request request);
  }

  /** See {@link Feed#json}. */
  record Json<V, C>(String name, Class<V> viewType, Class<C> changeType, BiFunction<V, C, V> apply)
      implements Feed<V, C> {}

  /** See {@link Feed#binary}. */
  record Binary<V, C>(
      String name, Class<V> viewType, Class<C> changeType, Function<V, Copy<C>> copier)
      implements Feed<V, C> {}
}
