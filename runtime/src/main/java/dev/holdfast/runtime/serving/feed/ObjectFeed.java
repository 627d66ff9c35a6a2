package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Counter;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Header;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.object.turn.Output;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.Probe.Extra;
import dev.holdfast.runtime.state.SchemaNumber;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A feed as its object's turns see it. It reaches the relays only by way of the gate (G1). */
public final class ObjectFeed<V, C> implements Publisher<C> {
  /** The answer to a probe for a view, or a feed, that the object does not have. */
  public static final Response NOTHING_TO_WATCH =
      Problems.of(404, "not_found", "There is nothing to watch here.");

  private static final int CHANGE_BYTES_MAX = 1 << 20;
  static final int VIEW_BYTES_MAX = 8 << 20;

  /** They count among the turn's writes, and a watcher must not make a long turn too large. */
  static final int RECORDED_PER_TURN_MAX = 1024;

  private static final long NEVER = -1;

  /**
   * What a feed keeps in its object's state.
   *
   * @param revision see {@link Stamp}
   * @param format the one that the cluster stores
   */
  public record Stored(
      Counter version,
      Counter revision,
      OrderedMap<Integer, RecentChanges.Run> recent,
      SchemaNumber changeSchema,
      IntSupplier format) {}

  private final Topic topic;
  private final Lineage lineage;
  private final Codec<V> viewCodec;
  private final Codec<C> changeCodec;
  private final ChangeHeader changeHeader;
  private final ViewSource<V> source;
  private final Counter version;
  private final Counter revision;
  private final RecentChanges recent;
  private final Consumer<Output> gate;
  private final Subscribers subscribers;
  private final Clock clock;
  private final IntSupplier format;
  private final ViewBudget budget;
  private @Nullable Stamp stamp; // the last one made, which most turns can share
  private @Nullable ChangeTail tail; // while reads are answered from a view
  private int publishedInTurn;
  private boolean watchedInTurn; // as of the turn's first change
  private long existedAt = NEVER; // the version at which the view was last found
  private long watchedUntilNanos;

  /** {@code gate} takes an output of the present turn. */
  public ObjectFeed(
      ObjectAddress object,
      Feed<V, C> feed,
      ViewSource<V> source,
      Lineage lineage,
      Stored stored,
      Consumer<Output> gate,
      Subscribers subscribers,
      Clock clock) {
    this.topic = new Topic(object, feed.name());
    this.viewCodec = Codec.of(feed.viewType());
    this.changeCodec = Codec.of(feed.changeType());
    this.changeHeader = new ChangeHeader(lineage.changes());
    this.source = source;
    this.lineage = lineage;
    this.version = stored.version;
    this.revision = stored.revision;
    this.recent = new RecentChanges(stored.recent, stored.changeSchema);
    this.gate = gate;
    this.subscribers = subscribers;
    this.clock = clock;
    this.format = stored.format;
    budget = new ViewBudget(clock.nanos());
    watchedUntilNanos = clock.nanos();
  }

  @Override
  public long version() {
    return version.get();
  }

  @Override
  public long publish(C change) {
    byte[] bytes =
        within(
            CHANGE_BYTES_MAX,
            "a change",
            changeCodec.encode(change, changeHeader, format.getAsInt()));
    var published = new Published(stamp(), version.next(), bytes);
    if (publishedInTurn++ == 0) {
      watchedInTurn = mayBeWatched(published.made - 1);
      tail = tail != null && tail.isWanted(clock.nanos()) ? tail : null;
    }
    if (tail != null) {
      tail.add(bytes);
    }
    if (watchedInTurn) {
      if (publishedInTurn <= RECORDED_PER_TURN_MAX) {
        recent.add(published.made, bytes);
      }
      gate.accept(published);
    }
    return published.made;
  }

  /** Ends a turn that wrote. If it did more to the view than it published, the stamp changes. */
  public void endTurn(BooleanSupplier changedState) {
    boolean mayBeFolded = watchedInTurn || tail != null;
    if (publishedInTurn > 0 ? mayBeFolded && isFoundWithdrawn() : changedState.getAsBoolean()) {
      revision.next();
    }
    publishedInTurn = 0;
  }

  /** Returns about how much memory it holds of its changes. */
  public long weightBytes() {
    return recent.weightBytes() + (tail == null ? 0 : tail.weightBytes());
  }

  /** Returns whether {@link #endBatch} has anything to write. */
  public boolean hasUnrecorded() {
    return recent.hasUnstored();
  }

  /**
   * Writes the changes that were published since it was last called, for a new owner to push. If it
   * is left out, a takeover may cost each watcher a whole view, and nothing worse.
   */
  public void endBatch() {
    recent.store();
  }

  /**
   * Runs a relay's probe, within a turn that only reads. A probe passes the late timers that hold
   * back the requests of the last {@code behindNanos}.
   */
  public Response answer(ObjectRequest request, long behindNanos) {
    Probe probe = Probe.read(request);
    boolean isValid = stamp().equals(probe.stamp());
    // The changes let a relay compare its copy with the view, and spare its watchers if they match.
    boolean wantsChanges =
        probe.wanted() == Extra.CHANGES || (probe.wanted() == Extra.NOTHING && !isValid);
    Push changes = wantsChanges ? changesAfter(probe.have(), isValid) : null;
    boolean needsView = !isValid || (probe.wanted() != Extra.NOTHING && changes == null);
    long startNanos = clock.nanos();
    Optional<V> found = needsView ? makeView() : Optional.empty();
    // A turn that nobody watched may have withdrawn the view, and left the stamp as it was.
    if (needsView ? found.isEmpty() : !stillHasView()) {
      return NOTHING_TO_WATCH;
    }
    long viewNanos = clock.nanos() - startNanos;
    byte[] whole =
        found
            .map(view -> within(VIEW_BYTES_MAX, "the view", encodeView(viewCodec, view)))
            .orElse(null);
    if (whole != null && whole.length > VIEW_BYTES_MAX / 2) {
      changes = null; // One reply may not have room for both.
    }
    recent.watched(version(), whole == null ? 0 : whole.length);
    watchedUntilNanos = clock.nanos() + Subscribers.LEASE_NANOS;
    // A relay that asked for the view has none to show, and will not ask again.
    boolean isPaced = probe.wanted() == Extra.NOTHING;
    long pauseNanos = whole != null && isPaced ? bookFetch(whole.length, viewNanos) : 0;
    // The gate keeps the order of turns, so the relay will be pushed all the later changes.
    gate.accept(() -> subscribers.probed(topic, probe));
    long decodedBytes = found.map(viewCodec::weightBytes).orElse(0L);
    return new Probe.Answer(
            stamp(), version(), pauseNanos, changes, whole, decodedBytes, behindNanos)
        .toResponse();
  }

  /** Returns what answers reads from this feed's own view. */
  public ReadSource<V> readSource(Feed<V, C> feed) {
    return new ReadSource<>(feed, this, this::makeView, clock);
  }

  /** The same for another view of its changes, which exists while its own does. */
  public <W> ReadSource<W> readSource(Feed<W, ?> feed, Supplier<W> view) {
    return new ReadSource<>(feed, this, ViewSource.of(this::viewExists, view).view(), clock);
  }

  /** Keeps the changes from now on, for a while, and returns those that it has. */
  ChangeTail keepTail(long viewBytes) {
    ChangeTail kept = tail != null ? tail : new ChangeTail();
    kept.onProbe(viewBytes, clock.nanos());
    tail = kept;
    return kept;
  }

  <W> byte[] encodeView(Codec<W> codec, W view) {
    return codec.encode(view, Header.INLINE, format.getAsInt());
  }

  long bookFetch(int viewBytes, long viewNanos) {
    return budget.bookFetch(viewBytes, viewNanos, clock.nanos());
  }

  /** For a node whose copy has the present stamp. */
  boolean stillHasView() {
    return existedAt == version() || viewExists();
  }

  Stamp stamp() {
    long now = revision.get();
    if (stamp == null || stamp.revision() != now) {
      stamp = new Stamp(lineage, now);
    }
    return stamp;
  }

  /**
   * Decides both whether a turn's changes may reach a relay and whether the turn looks for a
   * withdrawal, so that the first never happens without the second. A relay that this overlooks
   * finds a gap in the versions, and is sent the whole view.
   */
  private boolean mayBeWatched(long versionBefore) {
    return recent.isRecordingAfter(versionBefore)
        || subscribers.has(topic)
        || clock.nanos() - watchedUntilNanos < 0; // A probe may still be behind the gate.
  }

  /**
   * A turn may publish and also withdraw the view. The changes after that then get another stamp,
   * which no copy has, so that no relay shows them.
   */
  private boolean isFoundWithdrawn() {
    try {
      return !viewExists();
    } catch (RuntimeException | StackOverflowError _) {
      return true; // The turn is not at fault. The next probe fails, and reports it.
    }
  }

  private @Nullable Push changesAfter(long have, boolean needsAll) {
    long from = Math.min(have, version());
    return needsAll
        ? recent.after(topic, stamp(), from, version()).orElse(null)
        : recent.lastAfter(topic, stamp(), from, version()).orElse(null);
  }

  private boolean viewExists() {
    boolean exists = source.exists().getAsBoolean();
    existedAt = exists ? version() : NEVER;
    return exists;
  }

  private Optional<V> makeView() {
    Optional<V> found = source.view().get();
    existedAt = found.isPresent() ? version() : NEVER;
    return found;
  }

  private byte[] within(int bytesMax, String what, byte[] bytes) {
    if (bytes.length > bytesMax) {
      throw new IllegalArgumentException(
          "%s of %s has %d bytes, and may have %d".formatted(what, topic, bytes.length, bytesMax));
    }
    return bytes;
  }

  private final class Published implements Output {
    final Stamp madeFrom;
    final long made;
    final byte[] change;

    Published(Stamp madeFrom, long made, byte[] change) {
      this.madeFrom = madeFrom;
      this.made = made;
      this.change = change;
    }

    @Override
    public void release() {
      subscribers.released(topic, madeFrom, made, change);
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
