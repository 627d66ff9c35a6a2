package dev.holdfast.runtime.serving.socket;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** All of this node's sockets to one object. For the loop only. */
final class EntrySession {
  private static final int GOING_AWAY = 1001;
  private static final int TRY_AGAIN_LATER = 1013;
  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_NANOS_MIN = TimeUnit.MILLISECONDS.toNanos(10);

  /** An empty session is kept, or a client that came and went would cost a stored one each time. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** With no receipt for this long, its clients should try another node. */
  private static final long SILENCE_NANOS_MAX = TimeUnit.SECONDS.toNanos(20);

  /** Fewer handshakes than this may wait until their deadline, as for a new owner. */
  private static final int CROWD = 64;

  private static final long STANDING_NANOS = TimeUnit.SECONDS.toNanos(1);

  final long id;
  final ObjectAddress object;
  final InputQueue inputs = new InputQueue();

  /** Whether {@link SocketSessions#flush} will come to it. */
  boolean awaitsFlush;

  private final SocketSessions node;

  /** By the number of the input that asked. */
  private final SequencedMap<Long, EntrySocket> handshakes = new LinkedHashMap<>();

  private final Map<Long, EntrySocket> sockets = new LinkedHashMap<>();

  private long birth;
  private long attachment = 1;
  private long delivered;
  private StreamPosition expected = StreamPosition.NONE;

  /** Rises with each rewind, after which the failures of earlier batches are no news. */
  private long round;

  /** The part of its inputs that is charged to the node's reserve. */
  private long reserveBytes;

  private boolean owesBatch;
  private boolean isHeld;
  private boolean hasEnded;
  private long retryNanos;
  private long pausedUntilNanos;
  private long sentAtNanos;
  private long heardAtNanos;
  private long usedAtNanos;

  EntrySession(long id, ObjectAddress object, SocketSessions node) {
    this.id = id;
    this.object = object;
    this.node = node;
    long now = node.nanos();
    pausedUntilNanos = now;
    sentAtNanos = now;
    heardAtNanos = now;
    usedAtNanos = now;
  }

  EntrySocket open(ObjectRequest request, SocketClient client) {
    var socket = new EntrySocket(this, client, node.nanos());
    if (node.hasRoomFor(this) && !hasStandingCrowd()) {
      socket.handshake = add(new Input.Open(request), socket);
      handshakes.put(socket.handshake, socket);
    } else {
      refuse(socket, Problems.OVERLOADED);
    }
    return socket;
  }

  void receive(EntrySocket socket, Input.Data data) {
    if (node.hasRoomFor(this) || node.hasReserve()) {
      var _ = add(data, socket);
    } else {
      onClientClosed(socket);
      socket.client.close(TRY_AGAIN_LATER, "The object is too far behind.");
    }
  }

  /** Holds all of its clients back while it has no room, and lets them go on once it has. */
  void reviewRoom() {
    if (isHeld == node.hasRoomFor(this)) {
      isHeld = !isHeld;
      sockets.values().forEach(it -> it.client.setHeld(isHeld));
    }
  }

  void onClientClosed(EntrySocket socket) {
    socket.hasEnded = true;
    handshakes.remove(socket.handshake);
    if (sockets.remove(socket.number) != null) {
      var _ = add(new Input.Close(socket.number), null);
    }
  }

  /** The stream or a receipt may have been lost, as when the shard changes hands. */
  void sendSoon() {
    owesBatch = true;
    node.flushSoon(this);
  }

  void flush(long nowNanos) {
    refuseOverdueHandshakes(nowNanos);
    while (!hasEnded && nowNanos - pausedUntilNanos >= 0 && (owesBatch || inputs.maySend())) {
      owesBatch = false;
      sentAtNanos = nowNanos;
      long first = inputs.lastSent() + 1;
      var batch =
          new InputBatch(
              id,
              node.self(),
              birth,
              attachment,
              delivered,
              inputs.acknowledged(),
              first,
              inputs.takeBatch());
      long sentInRound = round;
      node.carry(batch.toRequest(object), outcome -> onOutcome(batch, sentInRound, outcome));
    }
  }

  void tick(long nowNanos) {
    reviewRoom();
    refuseOverdueHandshakes(nowNanos);
    if (!sockets.isEmpty() || !handshakes.isEmpty() || !inputs.isEmpty()) {
      usedAtNanos = nowNanos;
    }
    if (nowNanos - heardAtNanos >= SILENCE_NANOS_MAX || nowNanos - usedAtNanos >= LINGER_NANOS) {
      end(TRY_AGAIN_LATER, "This node cannot reach the object.");
    } else if (nowNanos - sentAtNanos >= HEARTBEAT_NANOS) {
      sendSoon();
    }
  }

  boolean isLongSilent(long nowNanos) {
    return nowNanos - heardAtNanos >= SILENCE_NANOS_MAX / 2;
  }

  /** Stops the count of its silence halfway, which leaves the next owner time to answer. */
  void awaitOwner(long nowNanos) {
    heardAtNanos = nowNanos - SILENCE_NANOS_MAX / 2;
  }

  void onFrame(StreamPosition position, List<Delivery> deliveries) {
    if (position.compareTo(expected) < 0) {
      return;
    }
    if (position.equals(expected) || position.frame() == 0) {
      expected = position.next();
      deliveries.forEach(this::deliver);
    } else {
      askForStreamAfter(position);
    }
  }

  private void refuseOverdueHandshakes(long nowNanos) {
    while (!handshakes.isEmpty() && longestWaitNanos(nowNanos) >= node.handshakeNanosMax()) {
      refuse(handshakes.pollFirstEntry().getValue(), Problems.UNAVAILABLE);
    }
  }

  /** One more would only wait out its deadline, and hold up the sockets that are open. */
  private boolean hasStandingCrowd() {
    return handshakes.size() >= CROWD && longestWaitNanos(node.nanos()) >= STANDING_NANOS;
  }

  private long longestWaitNanos(long nowNanos) {
    return nowNanos - handshakes.firstEntry().getValue().beganAtNanos;
  }

  private long add(Input input, @Nullable EntrySocket sender) {
    if (node.hasRoomFor(this)) {
      node.charge(input.weightBytes());
    } else {
      reserveBytes += input.weightBytes();
      node.chargeReserve(input.weightBytes());
    }
    long number = inputs.add(input, sender);
    node.flushSoon(this);
    reviewRoom();
    return number;
  }

  private void giveBack(long bytes) {
    long ofReserve = Math.min(bytes, reserveBytes);
    reserveBytes -= ofReserve;
    node.chargeReserve(-ofReserve);
    node.charge(ofReserve - bytes);
  }

  private void onOutcome(InputBatch batch, long sentInRound, Outcome outcome) {
    if (hasEnded) {
      return;
    }
    Response response =
        outcome instanceof Outcome.Answered(Response it) ? it : Problems.UNAVAILABLE;
    if (response.status() == Receipt.ENDED.status()) {
      end(GOING_AWAY, "The object was deleted, or had lost touch with this node.");
      return;
    }
    Receipt receipt = Receipt.in(response);
    boolean isHeard = receipt != null && !namesOnlyLostFrames(batch, receipt);
    if (isHeard) {
      heardAtNanos = node.nanos();
    }
    if (receipt != null) {
      onReceipt(batch, receipt);
    }
    boolean isWhole =
        receipt != null
            && isHeard
            && !receipt.next().equals(StreamPosition.NONE)
            && inputs.acknowledged() >= batch.first() + batch.inputs().size() - 1;
    if (isWhole) {
      retryNanos = 0;
    } else if (sentInRound == round) {
      round++;
      inputs.rewind();
      retryNanos = Math.clamp(2 * retryNanos, RETRY_NANOS_MIN, HEARTBEAT_NANOS / 4);
      pausedUntilNanos = node.nanos() + retryNanos;
      owesBatch = true;
    }
    node.flushSoon(this);
  }

  /** Such a receipt counts as none, or a stream that never comes would be asked for without end. */
  private boolean namesOnlyLostFrames(InputBatch batch, Receipt receipt) {
    boolean isLost =
        receipt.next().compareTo(expected) > 0
            || (expected.equals(receipt.next().end()) && batch.attachment() < attachment);
    return isLost && delivered == batch.delivered();
  }

  private void onReceipt(InputBatch batch, Receipt receipt) {
    if (receipt.handled() > inputs.acknowledged()) {
      long bytesBefore = inputs.bytes();
      inputs.acknowledge(receipt.handled());
      giveBack(bytesBefore - inputs.bytes());
      reviewRoom();
      retryNanos = 0;
    }
    if (receipt.next().equals(StreamPosition.NONE)) {
      attachment = Math.max(attachment, batch.attachment() + 1);
    } else if (receipt.next().compareTo(expected) > 0) {
      askForStreamAfter(receipt.next());
    } else if (receipt.next().equals(expected) && birth != 0) {
      delivered = Math.max(delivered, receipt.stored());
    } else if (expected.equals(receipt.next().end()) && batch.attachment() == attachment) {
      askForStreamAfter(expected); // The owner had no room for the last request for one.
    }
  }

  private void askForStreamAfter(StreamPosition broken) {
    expected = broken.end();
    attachment++;
    sendSoon();
  }

  private void deliver(Delivery delivery) {
    if (delivery.number() == 0 || delivery.number() > delivered) {
      delivery.directives().forEach(this::obey);
      // Numbers from before the session was stored may be used again after an accepted loss.
      delivered = birth == 0 ? 0 : Math.max(delivered, delivery.number());
    }
  }

  private void obey(Directive directive) {
    switch (directive) {
      case Directive.Born born when birth == 0 -> birth = born.birth();
      case Directive.Born _ -> end(GOING_AWAY, "The object had lost touch with this node.");
      case Directive.End _ -> end(GOING_AWAY, "The object was deleted.");
      case Directive.Accept accept -> accept(accept);
      case Directive.Refuse(_, long input, Response response) -> {
        EntrySocket socket = handshakes.remove(input);
        if (socket != null) {
          refuse(socket, response);
        }
      }
      case Directive.Send(_, long number, boolean isText, byte[] payload) -> {
        EntrySocket socket = sockets.get(number);
        if (socket != null) {
          socket.client.send(isText, payload);
        } else if (number == Directive.ALL) {
          sockets.values().forEach(it -> it.client.send(isText, payload));
        }
      }
      case Directive.Close(_, long number, int code, String reason) -> {
        EntrySocket socket = sockets.remove(number);
        if (socket != null) {
          socket.hasEnded = true;
          socket.client.close(code, reason);
        }
      }
    }
  }

  private void accept(Directive.Accept accept) {
    EntrySocket socket = handshakes.remove(accept.input());
    if (socket != null && !socket.hasEnded) {
      socket.number = accept.socket();
      sockets.put(socket.number, socket);
      if (isHeld) {
        socket.client.setHeld(true);
      }
      socket.client.accepted(accept.headers());
    } else if (!hasEnded) {
      var _ = add(new Input.Close(accept.socket()), null);
    }
  }

  private void end(int code, String reason) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    node.remove(this);
    giveBack(inputs.bytes());
    handshakes.values().forEach(socket -> refuse(socket, Problems.UNAVAILABLE));
    handshakes.clear();
    for (EntrySocket socket : sockets.values()) {
      socket.hasEnded = true;
      socket.client.close(code, reason);
    }
    sockets.clear();
  }

  /** Returns whether it has something to send that a pause holds back. */
  boolean isPaused(long nowNanos) {
    return !hasEnded && nowNanos - pausedUntilNanos < 0;
  }

  private static void refuse(EntrySocket socket, Response response) {
    if (!socket.hasEnded) {
      socket.hasEnded = true;
      socket.client.refused(response);
    }
  }
}
