package dev.holdfast.sandbox;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.AppDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The declarations that a node builds its parts around as it starts, and then cannot change. */
final class Fixtures {
  private Fixtures() {}

  static List<String> changedBetween(AppDefinition earlier, AppDefinition later) {
    Map<String, Object> before = of(earlier);
    Map<String, Object> after = of(later);
    return before.keySet().stream()
        .filter(it -> !Objects.equals(before.get(it), after.get(it)))
        .toList();
  }

  private static Map<String, Object> of(AppDefinition load) {
    return new TreeMap<>(
        Map.of(
            "the types of object", load.types(),
            "the feeds", Set.copyOf(load.router().feeds()),
            "the types that have sockets", load.router().typesWithSockets(),
            "whether there is an authenticator", load.callerCheck().isPresent(),
            "the destinations", load.destinations().stream().map(Fixtures::of).toList(),
            "the retired types and destinations",
                load.retired().stream().filter(it -> !it.contains("/")).sorted().toList()));
  }

  private static List<Object> of(Destination to) {
    return List.of(
        to.name(),
        to.url().resolve("/"),
        to.timeout(),
        to.concurrency(),
        to.ratePerSecond(),
        to.backlog(),
        IntStream.range(100, 600).filter(to.answers()).boxed().toList(),
        to.credentials());
  }
}
