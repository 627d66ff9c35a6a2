package dev.holdfast.server.call;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What HTTP/1.1 and HTTP/2 share in the headers of a call and of its response. */
final class CallHeaders {
  private static final Set<String> METHODS_WITH_BODY = Set.of("POST", "PUT", "PATCH");

  private CallHeaders() {}

  /** Returns the author's headers and the secrets, which take the place of any of their names. */
  static List<Headers.Field> toSend(Attempt attempt, Headers secrets) {
    Head head = attempt.head();
    if (head == null) {
      return secrets.fields();
    }
    Stream<Headers.Field> own =
        head.headers().fields().stream().filter(it -> secrets.first(it.name()).isEmpty());
    return Stream.concat(own, secrets.fields().stream()).toList();
  }

  /** Some servers refuse a {@code GET} with a length, and others a {@code POST} without. */
  static boolean needsLength(Attempt attempt) {
    return attempt.body().length > 0 || METHODS_WITH_BODY.contains(attempt.method());
  }

  /** Throws {@link IllegalArgumentException} for a header that HTTP does not allow. */
  static Headers received(
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> lines) {
    var fields = new ArrayList<Headers.Field>();
    for (var line : lines) {
      String name = line.getKey().toString();
      if (!name.startsWith(":")) {
        fields.add(new Headers.Field(name, line.getValue().toString()));
      }
    }
    return new Headers(fields);
  }
}
