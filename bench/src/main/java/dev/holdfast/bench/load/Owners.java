package dev.holdfast.bench.load;

import dev.holdfast.bench.wire.Web;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Who owns each show, by the map that nodes give to clients. Any thread may ask. */
final class Owners implements AutoCloseable {
  private static final Duration REFRESH = Duration.ofMillis(250);
  private static final int FIRST_TRIES = 20;

  private final Setup setup;
  private final Map<String, URI> byAuthority = new HashMap<>();
  private final Thread refresher;
  private volatile @Nullable URI[] byShard = {};

  /** Reads the map, and goes on doing so until closed. */
  Owners(Setup setup) {
    this.setup = setup;
    setup.nodes().forEach(node -> byAuthority.put(node.getRawAuthority(), node));
    try {
      for (int tries = 0; byShard.length == 0; tries++) {
        if (tries == FIRST_TRIES) throw new IllegalStateException("no node gives its map");
        refresh();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    refresher = Thread.ofVirtual().start(this::keepFresh);
  }

  /** Null if the show has no owner, or one that is not among the nodes to be used. */
  @Nullable URI of(int show) {
    var owners = byShard;
    long hash = hash("show/" + setup.names().of(show));
    return owners[(int) Math.unsignedMultiplyHigh(hash, owners.length)];
  }

  @Override
  public void close() {
    refresher.interrupt();
  }

  private void keepFresh() {
    try {
      while (true) {
        Thread.sleep(REFRESH);
        refresh();
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void refresh() throws InterruptedException {
    var node = setup.nodes().get(ThreadLocalRandom.current().nextInt(setup.nodes().size()));
    Web.text(node, "/.holdfast/map").map(JsonMapper.shared()::readTree).ifPresent(this::take);
  }

  private void take(JsonNode map) {
    var nodes = map.path("nodes");
    byShard =
        map.path("owners")
            .valueStream()
            .map(owner ->
                owner.asInt() < 0 ? null : byAuthority.get(nodes.get(owner.asInt()).asString()))
            .toArray(URI[]::new);
  }

  /** The cluster's own function: FNV-1a, stirred. */
  private static long hash(String address) {
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < address.length(); i++) hash = (hash ^ address.charAt(i)) * 0x100000001b3L;
    hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
    return (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
  }
}
