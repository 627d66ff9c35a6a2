package dev.holdfast.runtime.app;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import java.util.List;

/** What a server should do with an HTTP request. */
public sealed interface Routed {
  /** Submit it to the node. */
  record ToObject(ObjectRequest request) implements Routed {}

  /** Upgrade it to a WebSocket. */
  sealed interface Upgrade extends Routed {
    /** Returns the object at the other end. */
    ObjectAddress object();
  }

  /** The client watches a feed. */
  record ToFeed(ObjectAddress object, String feed) implements Upgrade {}

  /** The client talks with the object, if that accepts it. */
  record ToSocket(ObjectRequest handshake) implements Upgrade {
    @Override
    public ObjectAddress object() {
      return handshake.object();
    }
  }

  /** Answer 200 with a file. The content is shared: do not change it. */
  record Asset(String contentType, byte[] content) implements Routed {}

  /** Answer with the map of owners. */
  record ToAtlas() implements Routed {}

  /** Answer 405, and say which methods the path takes. */
  record WrongMethod(List<String> allowed) implements Routed {}

  /** Answer with an error. No object was involved, so no gate is. */
  record Refused(Response response) implements Routed {}
}
