package dev.holdfast.runtime.app;

import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What answers at a method and a path. */
sealed interface Endpoint {
  /** Returns what routing needs of it, which keeps none of the application's classes in memory. */
  default Endpoint withoutCode() {
    return switch (this) {
      case Route it ->
          new Route(
              it.type,
              null,
              it.wanted,
              it.opensSocket,
              it.view == null ? null : it.view.nameOnly());
      case Watch it -> new Watch(it.type, it.name, null);
      default -> this;
    };
  }

  /** A route to an object of a type. The handler is given an instance of that type's class. */
  record Route(
      String type,
      @Nullable BiFunction<Object, Request, Reply> handler,
      WantedDetails wanted,
      boolean opensSocket,
      @Nullable FromView view)
      implements Endpoint {}

  /** How a route is answered without a turn. The reader is given a view of the feed. */
  record FromView(String name, @Nullable Feed<?, ?> feed, Feed.@Nullable Reader<Object> reader) {
    FromView nameOnly() {
      return new FromView(name, null, null);
    }
  }

  /** A feed of an object of a type. */
  record Watch(String type, String name, @Nullable Feed<?, ?> feed) implements Endpoint {}

  /** The ids of a type's objects. */
  record Listing(String type) implements Endpoint {}

  /** The map with which clients go straight to an owner. */
  record Atlas() implements Endpoint {}

  /** A file of the application's. */
  record File(Routed.Asset asset) implements Endpoint {}
}
