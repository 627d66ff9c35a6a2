package dev.holdfast.api;

import java.util.Optional;
import java.util.function.Function;

/**
 * Collects what an {@link Application} declares. It may be used only during {@link
 * Application#define}.
 *
 * <p>Every name in this API, and every object's id, matches {@code [A-Za-z0-9._-]{1,128}}. Names
 * are stored with the data, so they must stay the same from one version of an application to the
 * next; classes and methods may be renamed freely.
 */
public interface Definition {
  /** Returns the value that the operator gave this node for a setting. */
  Optional<String> setting(String name);

  /**
   * Declares a type of object.
   *
   * @param constructor makes an instance whenever an object is loaded. It declares the object's
   *     state and handlers, and may read the state, but may not change or send anything. A starting
   *     node also runs it once on an empty object with the id {@code 0}, to check what it declares
   *     against earlier jars. If it throws there, the node warns and checks each object as it
   *     loads. One that has stored a name which this jar has not declared, retired or moved then
   *     waits for another jar.
   */
  <T> ObjectType<T> type(String name, Function<Context, T> constructor);

  /**
   * Says that things which an earlier jar declared are gone on purpose. Without this, a node
   * refuses a new jar that has lost a type, a destination or a handler, or a cell, a map or a feed
   * whose place another could have taken. Nothing is deleted, and work that still arrives for a
   * retired handler is parked. After a rollback, the earlier jar reads retired state as it was
   * left, so use {@link #moved} if other state has taken its place.
   *
   * @param names of types or destinations, or {@code "type/name"} for what a constructor declared
   * @see Retired
   */
  void retired(String... names);

  /**
   * Says that a cell or a map which an earlier jar declared has been replaced by another, or a feed
   * by another feed. Nothing is copied: a jar that declared both must have done that.
   *
   * <p>An object whose copy is missing or out of date waits for such a jar. Once this jar has
   * written {@code to} in an object, that object waits under any jar that declares {@code from}.
   * Any write to a cell counts as its copy. A map must have been {@linkplain
   * OrderedMap#markCopiedFrom marked} since a jar without it last wrote {@code from}. If a missing
   * copy does not matter, use {@link #retired}.
   *
   * @param from {@code "type/name"}, which this jar no longer declares
   * @param to {@code "type/name"}, which this jar declares in the same type
   */
  void moved(String from, String to);

  /** Declares an outside service that objects may {@linkplain Context#calls call}. */
  void destination(Destination destination);

  /**
   * Serves a file of the application's jar at {@code GET path}, with the content type that its
   * extension implies.
   *
   * @param path may hold parameters, as in {@code /shows/{show}/map}; they do not affect the
   *     content
   * @param resource is looked up as by {@link Class#getResource} on the application's class
   */
  void asset(String path, String resource);

  /** Declares who may call. An application that declares no authenticator is open to anybody. */
  void authenticator(Authenticator authenticator);

  /** Declares the sample traffic with which a starting node gets its code compiled. */
  void rehearsal(Rehearsal rehearsal);
}
