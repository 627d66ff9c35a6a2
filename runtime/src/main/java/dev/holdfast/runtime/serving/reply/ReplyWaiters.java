package dev.holdfast.runtime.serving.reply;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.ResponseCodec;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * This node's clients whose replies are pending. They wait here and not in the forwarder, which
 * would take their silence for an owner's failure. The owner is asked about each reply at once, at
 * its deadline, when its shard changes hands, and now and then in case a frame was lost. For the
 * loop only.
 */
public final class ReplyWaiters {
  static final long POLL_NANOS_MAX = TimeUnit.SECONDS.toNanos(4);
  private static final long POLL_NANOS_MIN = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeId self;
  private final ShardMap map;
  private final Forwarder forwarder;
  private final Clock clock;
  private final long deadlineNanos;
  private final Map<ReplyId, Wait> waits = new LinkedHashMap<>();
  private final Map<ObjectAddress, Held> heldByObject = new HashMap<>();
  private final NavigableSet<Wait> byNextPoll =
      new TreeSet<>(
          Comparator.<Wait>comparingLong(it -> it.pollAtNanos).thenComparingLong(it -> it.number));

  private long freeBytes;
  private long waitsMade;

  /** The clients of one reply. */
  private static final class Wait {
    final ReplyId reply;
    final long number;
    final long beganAtNanos;
    final Set<Client> clients = new LinkedHashSet<>();
    long answeredAtNanos;
    long pollAtNanos;

    Wait(ReplyId reply, long number, long nowNanos) {
      this.reply = reply;
      this.number = number;
      beganAtNanos = nowNanos;
      answeredAtNanos = nowNanos;
    }
  }

  private record Client(
      Consumer<Response> done, long number, int weightBytes, WaitingPlaces places) {}

  private record Held(int places, long bytes) {
    static final Held NOTHING = new Held(0, 0);
  }

  /** Makes the waiting room of the node {@code self}. */
  public ReplyWaiters(NodeId self, ShardMap map, Forwarder forwarder, Clock clock, Limits limits) {
    this.self = self;
    this.map = map;
    this.forwarder = forwarder;
    this.clock = clock;
    deadlineNanos = limits.deadlineNanos();
    freeBytes = limits.nodeWaitingBytes() / 4;
    map.onChange(record -> onRecord(record.shard()));
  }

  /**
   * Answers a request whose response was an {@link Interim}, exactly once and perhaps inline.
   * Returns what to run if its client gives up.
   */
  public Runnable add(
      ObjectRequest request, Response interim, WaitingPlaces places, Consumer<Response> done) {
    // No object's clients may hold more than they leave free for the others.
    Held held = heldByObject.getOrDefault(request.object(), Held.NOTHING);
    if (held.bytes + request.weightBytes() > freeBytes || held.places >= places.free()) {
      done.accept(Interim.TRY_AGAIN);
      return () -> {};
    }
    var client = new Client(done, ++waitsMade, request.weightBytes(), places);
    var reply = new ReplyId(request.object(), Interim.idOf(interim));
    Wait wait = waits.computeIfAbsent(reply, _ -> new Wait(reply, client.number, clock.nanos()));
    wait.clients.add(client);
    charge(reply.object(), client, 1);
    if (wait.clients.size() == 1) {
      poll(wait);
    }
    return () -> dismiss(wait, client, Interim.TRY_AGAIN);
  }

  /** Takes a frame whose first byte is {@link ReplyNotifier#PROTOCOL}. */
  public void onFrame(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    Wait wait = waits.get(new ReplyId(ObjectAddress.read(in), in.text()));
    Response response = ResponseCodec.read(in);
    if (wait != null) {
      finish(wait, response);
    }
  }

  /** Asks about the replies whose turn it is. */
  public void tick(long nowNanos) {
    while (!byNextPoll.isEmpty() && byNextPoll.first().pollAtNanos - nowNanos <= 0) {
      poll(byNextPoll.removeFirst());
    }
  }

  /** Returns whether any client is waiting. */
  public boolean isWaiting() {
    return !waits.isEmpty();
  }

  /** A new owner does not know who waits. */
  private void onRecord(int shard) {
    for (Wait wait : waits.values()) {
      if (wait.reply.object().shard(map) == shard && byNextPoll.remove(wait)) {
        pollAfter(wait, 0);
      }
    }
  }

  private void poll(Wait wait) {
    var await = new Await(wait.reply.object(), wait.reply.id(), self);
    var _ = forwarder.carry(new Invocation.Request(await.toRequest()), it -> onOutcome(wait, it));
  }

  private void onOutcome(Wait wait, Outcome outcome) {
    if (wait.clients.isEmpty()) {
      return;
    }
    long now = clock.nanos();
    long pauseNanos = Math.clamp(4 * (now - wait.beganAtNanos), POLL_NANOS_MIN, POLL_NANOS_MAX);
    if (outcome instanceof Outcome.Answered(Response response)) {
      wait.answeredAtNanos = now;
      Interim.millisLeftIn(response)
          .map(TimeUnit.MILLISECONDS::toNanos)
          .ifPresentOrElse(
              leftNanos -> pollAfter(wait, Math.min(leftNanos, pauseNanos)),
              () -> finish(wait, response));
    } else if (now - wait.answeredAtNanos < deadlineNanos) {
      pollAfter(wait, POLL_NANOS_MIN);
    } else {
      // Never 429, which would tell the client that its request has not run.
      finish(wait, Problems.UNAVAILABLE);
    }
  }

  private void pollAfter(Wait wait, long delayNanos) {
    wait.pollAtNanos = clock.nanos() + delayNanos;
    byNextPoll.add(wait);
  }

  private void finish(Wait wait, Response response) {
    List.copyOf(wait.clients).forEach(client -> dismiss(wait, client, response));
  }

  private void dismiss(Wait wait, Client client, Response response) {
    if (wait.clients.remove(client)) {
      charge(wait.reply.object(), client, -1);
      if (wait.clients.isEmpty()) {
        waits.remove(wait.reply);
        byNextPoll.remove(wait);
      }
      client.done.accept(response);
    }
  }

  private void charge(ObjectAddress object, Client client, int sign) {
    long bytes = (long) sign * client.weightBytes;
    freeBytes -= bytes;
    client.places.addWaiting(sign);
    heldByObject.merge(
        object,
        new Held(sign, bytes),
        (held, _) ->
            held.places + sign == 0 ? null : new Held(held.places + sign, held.bytes + bytes));
  }
}
