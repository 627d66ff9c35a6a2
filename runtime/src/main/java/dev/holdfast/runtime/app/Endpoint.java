package dev.holdfast.runtime.app;

import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.function.BiFunction;

/** What answers at a method and a path. */
sealed interface Endpoint {
  /** A route to an object of a type. The handler is given an instance of that type's class. */
  record Route(
      String type,
      BiFunction<Object, Request, Reply> handler,
      WantedDetails wanted,
      boolean opensSocket)
      implements Endpoint {}

  /** A feed of an object of a type. */
  record Watch(String type, Feed<?, ?> feed) implements Endpoint {}

  /** The ids of a type's objects. */
  record Listing(String type) implements Endpoint {}

  /** The map with which clients go straight to an owner. */
  record Atlas() implements Endpoint {}

  /** A file of the application's. */
  record File(Routed.Asset asset) implements Endpoint {}
}
