package dev.holdfast.bench.watch;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.Fatal;
import io.netty.channel.Channel;
import java.net.URI;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One browser. When its connection ends it tries another node, after up to a second. */
final class Watcher {
  private static final int RECONNECT_MILLIS_MAX = 1000;

  private final Gallery gallery;
  private final int number;
  private final View view;
  private final boolean slow;
  private URI node;
  private int show = Plan.HOT_SHOW;
  private @Nullable Channel channel;
  private boolean watching;
  private long dialedNanos;
  private Runnable onFirstMap = () -> {};

  Watcher(Gallery gallery, int number, URI node, View view, boolean slow) {
    this.gallery = gallery;
    this.number = number;
    this.node = node;
    this.view = view;
    this.slow = slow;
  }

  int number() {
    return number;
  }

  int show() {
    return show;
  }

  long version() {
    return view.version();
  }

  void start(Runnable onFirstMap) {
    this.onFirstMap = onFirstMap;
    connect();
  }

  /** This browser leaves, and a new one takes its place. */
  void replace(int newShow, URI newNode, Runnable onNewMap) {
    var old = channel;
    channel = null;
    if (old != null) old.close();
    show = newShow;
    node = newNode;
    watching = false;
    view.forget();
    start(onNewMap);
  }

  /** Has a slow reader read only when it is told to {@link #sip}, or else as fast as it can. */
  void throttle(boolean throttled) {
    if (channel != null) channel.config().setAutoRead(!throttled);
  }

  /** Reads one buffer. */
  void sip() {
    if (channel != null && channel.isActive()) channel.read();
  }

  boolean isSlow() {
    return slow;
  }

  private void connect() {
    view.reconnected();
    dialedNanos = System.nanoTime();
    var connection =
        new WatchConnection(this, node, gallery.setup().names().of(show), view.bytesNeeded());
    var opened = gallery.connect(node, connection, slow).channel();
    channel = opened;
    opened
        .closeFuture()
        .addListener(_ -> {
          if (channel == opened) reconnectSoon(opened);
        });
  }

  private void reconnectSoon(Channel closed) {
    var thread = gallery.loop().thread();
    if (thread.isShuttingDown()) return;
    if (watching) {
      var what = slow ? "slow watchers cut off" : "watchers cut off by " + node.getRawAuthority();
      recorder().findings().count(what, 1);
    }
    watching = false;
    var random = ThreadLocalRandom.current();
    var nodes = gallery.setup().nodes();
    int step = 1 + random.nextInt(Math.max(1, nodes.size() - 1));
    node = nodes.get((nodes.indexOf(node) + step) % nodes.size());
    Runnable unlessReplaced =
        () -> {
          if (channel == closed) connect();
        };
    thread.schedule(
        Fatal.guard(unlessReplaced), random.nextInt(RECONNECT_MILLIS_MAX), TimeUnit.MILLISECONDS);
  }

  void received(int bytes) {
    gallery.received(bytes);
  }

  void message(byte[] start, int length) {
    long before = view.version();
    boolean whole = view.apply(start, length);
    if (!watching) noteFirstMap();
    watching = true;
    gallery.delivered(this, before, whole);
    var map = view.map();
    if (map != null) recorder().note(show, new Fact.MapSeen(view.version(), map.digest()));
    if (before < 0) onFirstMap.run();
  }

  void wrong(String what) {
    recorder().findings().wrong(Check.WATCHER, "watcher " + number + " on " + node + ": " + what);
  }

  /** A first map is as fresh as a read, so the audit of late holds counts it as one. */
  private void noteFirstMap() {
    var clock = gallery.setup().clock();
    if (slow || show != Plan.HOT_SHOW || !clock.isSet()) return;
    long now = clock.micros();
    long dialed = now - (System.nanoTime() - dialedNanos) / 1000;
    if (dialed > 0) recorder().note(show, new Fact.Moment(view.version(), dialed, now));
  }

  private Recorder recorder() {
    return gallery.loop().recorder();
  }
}
