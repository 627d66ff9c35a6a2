package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.serving.feed.ReadProbe.Content;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of a view that a node answers reads from. It runs the application's code, for one worker
 * at a time.
 *
 * <p>Unlike a {@link Mirror} it takes no pushes, which may end in the middle of a turn. It moves
 * only from one probe's answer to the next, so a read sees just what a turn could have seen. Only
 * the feed's {@code apply} is given the view itself, so no read can change what another sees (V3).
 */
final class ReadCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ReadCopy.class);

  /** A run ends after so long, or with so much in replies, and leaves the rest to the next. */
  private static final long RUN_NANOS_MAX = 5_000_000;

  private static final int RUN_BYTES_MAX = 1 << 20;

  /** Changes make a view grow, so it is weighed again once they come to this part of it. */
  private static final int REWEIGH_DIVISOR = 16;

  /** A short change may add much, so each probe's changes count as this much more. */
  private static final int BYTES_PER_FOLD = 256;

  /** How a run went. */
  sealed interface Outcome {}

  /** The responses to the first of a run's reads. An empty one was passed by its handler. */
  record Answered(List<Optional<Response>> responses, long weightBytes) implements Outcome {}

  /** The copy is of no more use. */
  enum Spoiled implements Outcome {
    BY_A_RELOAD,
    BY_ITS_CODE
  }

  private final Topic topic;
  private final AppDefinition application;
  private final RuntimePorts ports;

  private @Nullable AppDefinition load; // whose classes the view is made of
  private Feed.@Nullable Json<Object, Object> feed;
  private @Nullable Object view;
  private @Nullable Supplier<Object> loans;
  private ReadProbe.@Nullable Answer reached;
  private long weightBytes;
  private long unweighedBytes;
  private boolean hasReportedFailure;

  ReadCopy(Topic topic, AppDefinition application, RuntimePorts ports) {
    this.topic = topic;
    this.application = application;
    this.ports = ports;
  }

  /**
   * Brings the copy to {@code answer}, unless it is there, and answers at least one of the reads,
   * if there are any.
   */
  Outcome run(ReadProbe.Answer answer, List<ObjectRequest> reads) {
    try {
      return ports
          .timeLimit()
          .call(topic.object(), "reads of " + topic.feed(), () -> runInLoad(answer, reads));
    } catch (ApplicationException e) {
      LOG.error("The view {} failed, so its reads run as turns for a while", topic, e);
      return Spoiled.BY_ITS_CODE;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each load, and each answer, is one of its own.
  private Outcome runInLoad(ReadProbe.Answer answer, List<ObjectRequest> reads) {
    AppDefinition newest = application.newest();
    if ((load != null && load != newest) || newest.build() != answer.stamp().lineage().build()) {
      return Spoiled.BY_A_RELOAD;
    }
    load = newest;
    if (answer != reached) {
      advanceTo(answer);
    }
    List<Optional<Response>> responses = answer(reads, answer.version());
    return application.newest() == newest
        ? new Answered(responses, weightBytes)
        : Spoiled.BY_A_RELOAD;
  }

  @SuppressWarnings("unchecked") // The feed is given only what its own codecs decode.
  private void advanceTo(ReadProbe.Answer answer) {
    var in = new Decoder(answer.bytes());
    if (answer.content() == Content.VIEW) {
      feed = (Feed.Json<Object, Object>) load().router().viewFeed(topic.object(), topic.feed());
      Codec<Object> codec = Codec.of(feed().viewType());
      view = codec.decode(requireSame(codec, Schema.read(in)), in);
      weightBytes = answer.weightBytes();
    } else {
      Codec<Object> codec = Codec.of(feed().changeType());
      var header = new ChangeHeader(requireSame(codec, answer.stamp().lineage().changes()));
      for (long at = Objects.requireNonNull(reached).version(); at < answer.version(); at++) {
        var change = new Decoder(in.bytes());
        view = feed().apply().apply(view(), codec.decode(header.read(change), change));
      }
      unweighedBytes += answer.bytes().length + BYTES_PER_FOLD;
    }
    Codec<Object> views = Codec.of(feed().viewType());
    if (unweighedBytes >= weightBytes / REWEIGH_DIVISOR) {
      unweighedBytes = 0;
      weightBytes = views.weightBytes(view());
    }
    loans = views.lender(view());
    reached = answer;
  }

  /** The owner runs this very code, so only a second feed under the same name can differ. */
  private Schema requireSame(Codec<?> codec, Schema owners) {
    if (!codec.schema().equals(owners)) {
      throw new IllegalStateException("the object and the route declare it with different types");
    }
    return codec.schema();
  }

  private List<Optional<Response>> answer(List<ObjectRequest> reads, long version) {
    var responses = new ArrayList<Optional<Response>>(reads.size());
    long endNanos = ports.clock().nanos() + RUN_NANOS_MAX;
    long bytes = 0;
    for (ObjectRequest read : reads) {
      Optional<Response> response = answer(read, version);
      responses.add(response);
      bytes += response.isPresent() ? response.get().sizeBytes() : 0;
      if (bytes >= RUN_BYTES_MAX || ports.clock().nanos() - endNanos >= 0) {
        break;
      }
    }
    return responses;
  }

  /** Whatever is unusual is left to a turn, which knows how to refuse it. */
  private Optional<Response> answer(ObjectRequest read, long version) {
    try {
      Supplier<Object> views = Objects.requireNonNull(loans);
      return Guard.call(
              () -> load().router().invokeOnView(topic.feed(), views.get(), version, read))
          .filter(response -> response.body().length <= ObjectFeed.VIEW_BYTES_MAX);
    } catch (ApplicationException e) {
      if (!hasReportedFailure) {
        hasReportedFailure = true;
        LOG.error("The view {} failed on GET {}, which runs as a turn", topic, read.path(), e);
      }
      return Optional.empty();
    }
  }

  private AppDefinition load() {
    return Objects.requireNonNull(load);
  }

  private Feed.Json<Object, Object> feed() {
    return Objects.requireNonNull(feed);
  }

  private Object view() {
    return Objects.requireNonNull(view, "the feed's apply returned null");
  }
}
