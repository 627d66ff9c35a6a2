package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.serving.feed.ReadProbe.Content;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The owner's side of one view that reads are answered from. It belongs to an instance. */
public final class ReadSource<V> {
  /** A view that was too large is not made again for this long. */
  private static final long TOO_LARGE_NANOS = 10 * Subscription.PROBE_NANOS;

  private static final byte[] NO_BYTES = {};

  private final Class<V> viewType;
  private final ObjectFeed<?, ?> changes;
  private final Supplier<Optional<V>> view;
  private final Clock clock;
  private long weightBytes; // of the last view that was made

  /** {@code view} gives one only while {@code changes} has one. */
  ReadSource(Feed<V, ?> feed, ObjectFeed<?, ?> changes, Supplier<Optional<V>> view, Clock clock) {
    this.viewType = feed.viewType();
    this.changes = changes;
    this.view = view;
    this.clock = clock;
  }

  /** Returns the feed that a probe is about, or null if it is a relay's. */
  public static @Nullable String feedOf(ObjectRequest probe) {
    String target = probe.target();
    return target.endsWith(ReadProbe.SUFFIX)
        ? target.substring(0, target.length() - ReadProbe.SUFFIX.length())
        : null;
  }

  /** Runs a probe, as {@link ObjectFeed#answer} does. */
  public Response answer(ObjectRequest request, long behindNanos) {
    ReadProbe probe = ReadProbe.read(request);
    Stamp stamp = changes.stamp();
    // Other code might fold the changes, or answer a read, in another way than this owner's.
    if (probe.build() != stamp.lineage().build()) {
      return nothing(Subscription.PROBE_NANOS);
    }
    byte[] missed =
        stamp.equals(probe.stamp()) && probe.have() == changes.version()
            ? changes.keepTail(weightBytes).last(changes.version() - probe.have())
            : null;
    if (missed == null) {
      return probe.roomBytes() == 0 ? nothing(0) : whole(probe.roomBytes(), behindNanos);
    }
    return changes.stillHasView()
        ? response(behindNanos, Content.CHANGES, missed, 0)
        : ObjectFeed.NOTHING_TO_WATCH;
  }

  private Response whole(long roomBytes, long behindNanos) {
    long startNanos = clock.nanos();
    Optional<V> found = view.get();
    if (found.isEmpty()) {
      return ObjectFeed.NOTHING_TO_WATCH;
    }
    Codec<V> codec = Codec.of(viewType);
    byte[] bytes = changes.encodeView(codec, found.get());
    weightBytes = Math.max(bytes.length, codec.weightBytes(found.get()));
    if (bytes.length > ObjectFeed.VIEW_BYTES_MAX || weightBytes > roomBytes) {
      return nothing(TOO_LARGE_NANOS);
    }
    changes.keepTail(weightBytes);
    long pauseNanos = changes.bookFetch(bytes.length, clock.nanos() - startNanos);
    return response(behindNanos, Content.VIEW, bytes, pauseNanos);
  }

  private Response nothing(long pauseNanos) {
    return response(0, Content.NOTHING, NO_BYTES, pauseNanos);
  }

  private Response response(long behindNanos, Content content, byte[] bytes, long pauseNanos) {
    return new ReadProbe.Answer(
            changes.stamp(),
            changes.version(),
            behindNanos,
            content,
            bytes,
            weightBytes,
            pauseNanos)
        .toResponse();
  }
}
