package dev.holdfast.runtime.feed;

import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.codec.Codec;
import dev.holdfast.runtime.feed.Probe.Extra;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.turn.Output;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A feed as its object's turns see it. It reaches the relays only by way of the gate (G1). */
public final class ObjectFeed<V, C> implements Publisher<C> {
  static final Response NOTHING_TO_WATCH =
      Problems.of(404, "not_found", "There is nothing to watch here.");

  private static final int CHANGE_BYTES_MAX = 1 << 20;
  private static final int VIEW_BYTES_MAX = 8 << 20;

  private final Topic topic;
  private final Codec<V> viewCodec;
  private final Codec<C> changeCodec;
  private final Supplier<Optional<V>> view;
  private final Counter version;
  private final RecentChanges recent;
  private final Consumer<Output> gate;
  private final Subscribers subscribers;

  /** {@code gate} takes an output of the present turn. */
  public ObjectFeed(
      ObjectAddress object,
      Feed<V, C> feed,
      Supplier<Optional<V>> view,
      Counter version,
      OrderedMap<Integer, RecentChanges.Run> recent,
      Consumer<Output> gate,
      Subscribers subscribers) {
    this.topic = new Topic(object, feed.name());
    this.viewCodec = Codec.of(feed.viewType());
    this.changeCodec = Codec.of(feed.changeType());
    this.view = view;
    this.version = version;
    this.recent = new RecentChanges(recent);
    this.gate = gate;
    this.subscribers = subscribers;
  }

  @Override
  public long version() {
    return version.get();
  }

  @Override
  public long publish(C change) {
    byte[] bytes = within(CHANGE_BYTES_MAX, "a change", changeCodec.encode(change));
    var published = new Published(version.next(), bytes);
    recent.add(published.made, bytes);
    gate.accept(published);
    return published.made;
  }

  /** Runs a relay's probe, within a turn that only reads. */
  public Response answer(ObjectRequest request) {
    Probe probe = Probe.read(request);
    Optional<Probe.Answer> answer =
        switch (probe.wanted()) {
          case NOTHING -> Optional.of(new Probe.Answer(version(), Extra.NOTHING, new byte[0]));
          case CHANGES -> changesAfter(probe.have()).or(this::wholeView);
          case VIEW -> wholeView();
        };
    if (answer.isEmpty()) {
      return NOTHING_TO_WATCH;
    }
    recent.watched(version(), answer.get().extra() == Extra.VIEW ? answer.get().bytes().length : 0);
    // The gate keeps the order of turns, so the relay will be pushed all the later changes.
    gate.accept(() -> subscribers.probed(topic, probe));
    return answer.get().toResponse();
  }

  private Optional<Probe.Answer> changesAfter(long have) {
    return recent
        .after(topic, Math.min(have, version()), version())
        .map(push -> new Probe.Answer(version(), Extra.CHANGES, push.toBytes()));
  }

  private Optional<Probe.Answer> wholeView() {
    return view.get()
        .map(whole -> within(VIEW_BYTES_MAX, "the view", viewCodec.encode(whole)))
        .map(bytes -> new Probe.Answer(version(), Extra.VIEW, bytes));
  }

  private byte[] within(int bytesMax, String what, byte[] bytes) {
    if (bytes.length > bytesMax) {
      throw new IllegalArgumentException(
          "%s of %s has %d bytes, and may have %d".formatted(what, topic, bytes.length, bytesMax));
    }
    return bytes;
  }

  private final class Published implements Output {
    final long made;
    final byte[] change;

    Published(long made, byte[] change) {
      this.made = made;
      this.change = change;
    }

    @Override
    public void release() {
      subscribers.released(topic, made, change);
    }

    @Override
    public boolean isAwaited() {
      return subscribers.has(topic);
    }

    @Override
    public int weightBytes() {
      return 64 + change.length;
    }
  }
}
