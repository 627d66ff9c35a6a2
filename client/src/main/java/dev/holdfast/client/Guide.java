package dev.holdfast.client;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Chooses the node for each attempt: the owner unless it has just failed, and else any other. */
final class Guide {
  private static final Duration FETCH_TIME = Duration.ofSeconds(2);
  private static final long MAP_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long DOUBTED_MAP_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Wire wire;
  private final List<URI> seeds;
  private final boolean direct;
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final AtomicBoolean fetching = new AtomicBoolean();
  private final CompletableFuture<Boolean> firstFetch = new CompletableFuture<>();
  private volatile OwnerMap map = OwnerMap.EMPTY;
  private volatile long fetchedAtNanos = System.nanoTime() - MAP_LIFE_NANOS;

  Guide(Wire wire, List<URI> seeds, boolean direct) {
    this.wire = wire;
    this.seeds = seeds.stream().map(seed -> seed.resolve("/")).toList();
    this.direct = direct;
  }

  URI nodeFor(Call<?, ?> call) {
    if (direct) {
      refresh();
      firstFetch.join();
    }
    return map.ownerOf(call).map(this::uriOf).filter(this::isWell).orElseGet(this::anyNode);
  }

  URI anyNode() {
    List<URI> all =
        Stream.concat(seeds.stream(), map.nodes().stream().map(this::uriOf)).distinct().toList();
    List<URI> well = all.stream().filter(this::isWell).toList();
    List<URI> choices = well.isEmpty() ? all : well;
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  void failed(URI node) {
    failedAtNanos.put(node, System.nanoTime());
  }

  /** Fetches the map in the background if it is old, and sooner while a node is failing. */
  void refresh() {
    long now = System.nanoTime();
    failedAtNanos.values().removeIf(failedAt -> now - failedAt > SHUN_NANOS);
    long life = failedAtNanos.isEmpty() ? MAP_LIFE_NANOS : DOUBTED_MAP_LIFE_NANOS;
    if (direct && now - fetchedAtNanos >= life && fetching.compareAndSet(false, true)) {
      URI node = anyNode();
      CompletableFuture.completedFuture(HttpRequest.newBuilder(node.resolve("/.holdfast/map")))
          .thenCompose(request -> wire.send(wire.withCredentials(request), FETCH_TIME))
          .thenAccept(this::learn)
          .whenComplete((_, failure) -> {
            if (failure != null) {
              failed(node);
            }
            fetchedAtNanos = System.nanoTime();
            fetching.set(false);
            firstFetch.complete(true);
          });
    }
  }

  private void learn(HttpResponse<byte[]> response) {
    if (response.statusCode() == 200) {
      map = Holdfast.JSON.readValue(response.body(), OwnerMap.class);
    }
  }

  private boolean isWell(URI node) {
    return !failedAtNanos.containsKey(node);
  }

  /** The scheme is always a seed's, so that no map can talk the client out of TLS. */
  private URI uriOf(String hostAndPort) {
    return URI.create(seeds.getFirst().getScheme() + "://" + hostAndPort + "/");
  }
}
