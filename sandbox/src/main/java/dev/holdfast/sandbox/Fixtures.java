package dev.holdfast.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.app.AppDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The declarations that a node builds its parts around as it starts, and then cannot change.
 *
 * @param digests of each kind, since a destination's address may be a secret
 */
public record Fixtures(Map<String, String> digests) {
  static Fixtures of(AppDefinition load) {
    return new Fixtures(
        Map.of(
            "the types of object", digestOf(load.types()),
            "the feeds", digestOf(load.router().feeds()),
            "the types that have sockets", digestOf(load.router().typesWithSockets()),
            "whether there is an authenticator", digestOf(List.of(load.callerCheck().isPresent())),
            "the destinations", digestOf(load.destinations().stream().map(Fixtures::of).toList()),
            "the retired types and destinations",
                digestOf(load.retired().stream().filter(it -> !it.contains("/")).toList())));
  }

  /** Names what is otherwise in {@code later}. */
  public List<String> changedIn(Fixtures later) {
    return new TreeMap<>(digests)
        .keySet().stream()
            .filter(it -> !Objects.equals(digests.get(it), later.digests.get(it)))
            .toList();
  }

  private static String digestOf(Collection<?> parts) {
    List<String> texts = parts.stream().map(Object::toString).distinct().sorted().toList();
    return UUID.nameUUIDFromBytes(String.join("\n", texts).getBytes(UTF_8)).toString();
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
