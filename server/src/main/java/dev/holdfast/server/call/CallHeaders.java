package dev.holdfast.server.call;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What HTTP/1.1 and HTTP/2 share in the headers of a call and of its response. */
final class CallHeaders {
  private static final Set<String> METHODS_WITH_BODY = Set.of("POST", "PUT", "PATCH");

  private static final Headers.Field AGENT = new Headers.Field("user-agent", "Holdfast");

  private CallHeaders() {}

  /** Returns the secrets, the author's headers and a User-Agent. The first to have a name wins. */
  static List<Headers.Field> toSend(Attempt attempt, Headers secrets) {
    Head head = attempt.head();
    Headers own = head == null ? Headers.NONE : head.headers();
    var fields = new ArrayList<>(own.fields());
    fields.removeIf(it -> secrets.first(it.name()).isPresent());
    fields.addAll(secrets.fields());
    if (own.first(AGENT.name()).isEmpty() && secrets.first(AGENT.name()).isEmpty()) {
      fields.add(AGENT);
    }
    return fields;
  }

  /** Some servers refuse a {@code GET} with a length, and others a {@code POST} without. */
  static boolean needsLength(Attempt attempt) {
    return attempt.body().length > 0 || METHODS_WITH_BODY.contains(attempt.method());
  }

  /**
   * Leaves out any that HTTP does not allow, as it does HTTP/2's own. The rest is still an answer.
   */
  static Headers received(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> lines) {
    var fields = new ArrayList<Headers.Field>();
    for (var line : lines) {
      String name = line.getKey().toString();
      try {
        if (!name.startsWith(":")) {
          fields.add(new Headers.Field(name, line.getValue().toString().stripTrailing()));
        }
      } catch (IllegalArgumentException _) {
        // Every repeat would bring it again, and the call would never end.
      }
    }
    return new Headers(fields);
  }
}
