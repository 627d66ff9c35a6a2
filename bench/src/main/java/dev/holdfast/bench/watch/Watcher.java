package dev.holdfast.bench.watch;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.Fatal;
import java.net.URI;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One browser. When its connection ends it tries another node, after up to a second. */
final class Watcher {
  private static final int RECONNECT_MILLIS_MAX = 1000;

  private final Gallery gallery;
  private final int number;
  private final View view;
  private URI node;
  private boolean watching;
  private Runnable onFirstMap = () -> {};

  Watcher(Gallery gallery, int number, URI node, View view) {
    this.gallery = gallery;
    this.number = number;
    this.node = node;
    this.view = view;
  }

  long version() {
    return view.version();
  }

  void start(Runnable onFirstMap) {
    this.onFirstMap = onFirstMap;
    connect();
  }

  private void connect() {
    view.reconnected();
    var show = gallery.setup().names().of(Plan.HOT_SHOW);
    var connection = new WatchConnection(this, node, show, view.bytesNeeded());
    gallery.connect(node, connection).channel().closeFuture().addListener(_ -> reconnectSoon());
  }

  private void reconnectSoon() {
    var thread = gallery.loop().thread();
    if (thread.isShuttingDown()) return;
    if (watching) recorder().findings().count("watchers cut off by " + node.getRawAuthority(), 1);
    watching = false;
    var random = ThreadLocalRandom.current();
    var nodes = gallery.setup().nodes();
    int step = 1 + random.nextInt(Math.max(1, nodes.size() - 1));
    node = nodes.get((nodes.indexOf(node) + step) % nodes.size());
    thread.schedule(
        Fatal.guard(this::connect), random.nextInt(RECONNECT_MILLIS_MAX), TimeUnit.MILLISECONDS);
  }

  void received(int bytes) {
    gallery.received(bytes);
  }

  void message(byte[] start, int length) {
    long before = view.version();
    boolean whole = view.apply(start, length);
    watching = true;
    gallery.delivered(before, view.version(), whole);
    var map = view.map();
    if (map != null) recorder().note(Plan.HOT_SHOW, new Fact.MapSeen(view.version(), map.digest()));
    if (before < 0) onFirstMap.run();
  }

  void wrong(String what) {
    recorder().findings().wrong("watcher " + number + " on " + node + ": " + what);
  }

  private Recorder recorder() {
    return gallery.loop().recorder();
  }
}
