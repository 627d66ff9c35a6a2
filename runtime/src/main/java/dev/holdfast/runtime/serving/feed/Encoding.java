package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.TimeLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns what an owner sends back into the application's values, with their types forgotten.
 *
 * @param newest gives the same feed in the newest load of the application
 */
record Encoding(Feed<?, ?> feed, Supplier<Feed<?, ?>> newest, TimeLimit timeLimit) {
  Encoding(Supplier<Feed<?, ?>> newest, TimeLimit timeLimit) {
    this(newest.get(), newest, timeLimit);
  }

  /** Returns whether the application has been reloaded, so that this code's results are void. */
  @SuppressWarnings("ReferenceEquality") // Each load makes its own feeds.
  boolean isReplaced() {
    return newest.get() != feed;
  }

  Encoding inNewestLoad() {
    return new Encoding(newest, timeLimit);
  }

  /** Runs the application's code for one object's feed. */
  <R> R call(ObjectAddress object, Supplier<R> code) throws ApplicationException {
    return timeLimit.call(object, "feed " + feed.name(), code);
  }

  /**
   * Runs code that has been replaced, for a result that is only compared with the newest load's. It
   * may fail or hang, and that is not held against the feed.
   */
  <R> Optional<R> callAsWitness(ObjectAddress object, Supplier<Optional<R>> code) {
    try {
      return timeLimit.callReplaced(object, "replaced feed " + feed.name(), code);
    } catch (ApplicationException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a time by the limit's clock has come. */
  boolean isPast(long nanos) {
    return timeLimit.nanos() - nanos >= 0;
  }

  boolean isText() {
    return feed instanceof Feed.Json;
  }

  /** Returns whether this node's code can read an owner's view without making part of it up. */
  boolean canShow(byte[] view) {
    return Codec.of(feed.viewType()).schema().isCoveredBy(Schema.read(new Decoder(view)));
  }

  /** Nor may part of a change be left out, since it would then lead to another view. */
  boolean canShow(Push push) {
    return Codec.of(feed.changeType()).schema().equals(push.stamp().lineage().changes());
  }

  /** A new copy, and the memory of the decoded view that it was made from and may have kept. */
  record Decoded(Feed.Copy<Object> copy, long viewBytes) {}

  Decoded copyOf(byte[] view) {
    return copyOf(feed, view);
  }

  /** Returns the memory of a copy's present view. A binary feed's copy does not show it. */
  OptionalLong viewBytesOf(Feed.Copy<?> copy) {
    return isText()
        ? OptionalLong.of(weigh(feed, ((JsonCopy<?, ?>) copy).view()))
        : OptionalLong.empty();
  }

  /** Decodes those of a push's changes that follow {@code from}, as far as {@code through}. */
  List<Object> changes(Push push, long from, long through) {
    Codec<?> codec = Codec.of(feed.changeType());
    // With the codec's own instance of the schema, no change has to compare the two in depth.
    var header =
        new ChangeHeader(canShow(push) ? codec.schema() : push.stamp().lineage().changes());
    var all = new Decoder(push.changes());
    var changes = new ArrayList<>((int) (through - from));
    for (long made = push.from() + 1; made <= through; made++) {
      var in = new Decoder(all.bytes());
      if (made > from) {
        changes.add(codec.decodeToShow(header.read(in), in));
      }
    }
    return changes;
  }

  @SuppressWarnings("unchecked") // The copy is given only what changes() returns.
  private static <V, C> Decoded copyOf(Feed<V, C> feed, byte[] bytes) {
    var in = new Decoder(bytes);
    V view = Codec.of(feed.viewType()).decodeToShow(Schema.read(in), in);
    long viewBytes = weigh(feed, view);
    Feed.Copy<C> copy =
        switch (feed) {
          case Feed.Json<V, C> json -> new JsonCopy<>(view, json.apply());
          case Feed.Binary<V, C> binary -> binary.copier().apply(view);
        };
    return new Decoded((Feed.Copy<Object>) copy, viewBytes);
  }

  @SuppressWarnings("unchecked") // Class.cast would refuse a view of a primitive type.
  private static <V> long weigh(Feed<V, ?> feed, @Nullable Object view) {
    return view == null ? 0 : Codec.of(feed.viewType()).weightBytes((V) view);
  }
}
