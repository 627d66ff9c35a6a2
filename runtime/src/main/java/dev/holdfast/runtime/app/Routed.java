package dev.holdfast.runtime.app;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;

/** What a server should do with an HTTP request. */
public sealed interface Routed {
  /** Submit it to the node. */
  record ToObject(ObjectRequest request) implements Routed {}

  /** Answer 200 with a file. The content is shared: do not change it. */
  record Asset(String contentType, byte[] content) implements Routed {}

  /** Answer with an error. No object was involved, so no gate is. */
  record Refused(Response response) implements Routed {}
}
