package dev.holdfast.runtime.serving.reply;

import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Router;
import dev.holdfast.runtime.object.turn.ExternalEvent;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.ResponseCodec;
import dev.holdfast.runtime.routing.Sender;
import dev.holdfast.runtime.serving.request.KeyedRequest;
import dev.holdfast.runtime.serving.request.RequestKeys;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The replies that one shard's objects have put off, for one ownership. Any worker may use it.
 *
 * <p>Each is a row among its object's idempotency keys, so it outlives the object's deletion and
 * expires by itself. Its deadline needs no timer: the first turn that meets the row after that time
 * settles it. Settling is a write, so a clock that steps back cannot bring a second answer.
 */
public final class DeferredReplies {
  private static final byte[] NO_BODY = {};

  private final RequestKeys keys;
  private final ReplyNotifier notifier;
  private final String idPrefix;
  private final AtomicLong idsMade = new AtomicLong();

  /**
   * A stored reply.
   *
   * @param response the answer if it is settled, or else the one that its deadline will bring
   */
  record Row(boolean isSettled, long dueMillis, Response response) {
    private static Row decode(byte[] stored) {
      var in = new Decoder(stored);
      return new Row(in.flag(), in.number(), ResponseCodec.read(in));
    }

    private byte[] encode() {
      return ResponseCodec.write(response, new Encoder().flag(isSettled).number(dueMillis))
          .toBytes();
    }
  }

  /** {@code ownership} is a name that no other ownership of the shard has had, in any timeline. */
  public DeferredReplies(RequestKeys keys, ReplyNotifier notifier, String ownership) {
    this.keys = keys;
    this.notifier = notifier;
    idPrefix = ownership + "-";
  }

  /** Within a turn: as {@link dev.holdfast.api.Context#defer}. */
  public PendingReply defer(Turn turn, Duration deadline, Reply otherwise) {
    turn.state().requireWritable();
    if (!deadline.isPositive() || deadline.compareTo(PendingReply.DEADLINE_MAX) > 0) {
      throw new IllegalArgumentException(
          "a reply's deadline must be positive, and %d minutes at most"
              .formatted(PendingReply.DEADLINE_MAX.toMinutes()));
    }
    String id = idPrefix + idsMade.incrementAndGet();
    save(turn, id, new Row(false, turn.wallMillis() + deadline.toMillis(), encode(otherwise)));
    return new PendingReply(id);
  }

  /** Within a turn: as {@link dev.holdfast.api.Context#reply}. */
  public boolean reply(Turn turn, PendingReply pending, Reply reply) {
    turn.state().requireWritable();
    Response response = encode(reply);
    Row row = find(turn, pending.id());
    if (row == null || row.isSettled) {
      return false;
    }
    var _ = settle(turn, pending.id(), response);
    return true;
  }

  /** Within a turn that has just kept an {@link Interim} under a key: its reply lives as long. */
  public static void keepAsLongAs(Response interim, Turn turn, RequestKeys keys) {
    keys.renew(turn, requestFor(turn, Interim.idOf(interim)));
  }

  /** Returns the event for an entry node's {@link Await}. */
  public ExternalEvent eventOf(ObjectRequest await, Sender done) {
    return new AwaitEvent(Await.of(await), this, notifier, done);
  }

  /** Within a turn: returns a reply's row, which this first settles if its deadline has passed. */
  @Nullable Row find(Turn turn, String id) {
    Response kept = keys.find(turn, requestFor(turn, id));
    Row row = kept == null ? null : Row.decode(kept.body());
    boolean isOverdue = row != null && !row.isSettled && row.dueMillis <= turn.wallMillis();
    return row != null && isOverdue ? settle(turn, id, row.response) : row;
  }

  private Row settle(Turn turn, String id, Response response) {
    var row = new Row(true, 0, response);
    turn.state()
        .runEngine(() -> {
          save(turn, id, row);
          turn.emit(notifier.announcement(new ReplyId(turn.address(), id), response));
        });
    return row;
  }

  private void save(Turn turn, String id, Row row) {
    keys.remember(turn, requestFor(turn, id), new Response(200, row.encode()));
  }

  private static Response encode(Reply reply) {
    if (reply instanceof PendingReply) {
      throw new IllegalArgumentException("the answer to a pending reply cannot itself be pending");
    }
    return Router.encode(reply, false);
  }

  /** No HTTP header can hold a line feed, and no key that a node makes up begins with one. */
  private static String keyOf(String id) {
    return "\n" + id;
  }

  private static KeyedRequest requestFor(Turn turn, String id) {
    String key = keyOf(id);
    return new KeyedRequest(
        new ObjectRequest(turn.address(), Await.METHOD, "", NO_BODY, key, true), key);
  }
}
