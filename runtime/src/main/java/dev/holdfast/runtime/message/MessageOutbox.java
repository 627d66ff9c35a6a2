package dev.holdfast.runtime.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.forward.Envelope;
import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.forward.Forwarder;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.index.Backoff;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.index.Row;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The messages that a shard's objects have sent and that have not been accepted yet, oldest first.
 * It only makes sure that each arrives at least once: the receiver's {@link Inbox} sees to "at most
 * once" and to the order.
 */
public final class MessageOutbox {
  private static final int PAYLOAD_BYTES_MAX = 1 << 20;
  private static final int IN_FLIGHT_PER_PAIR_MAX = 256;
  private static final int FAILURES_BEFORE_PARKING = 3;

  private final ObjectHost host;
  private final Forwarder forwarder;
  private final PagedIndex<Outgoing> index;
  private final Key tenurePrefix;
  private final AtomicLong made = new AtomicLong();

  private final Map<Pair, Conversation> conversations = new LinkedHashMap<>();
  private final ArrayDeque<Conversation> stirred = new ArrayDeque<>();
  private final List<Key> accepted = new ArrayList<>();

  private int holds;

  private record Pair(ObjectAddress sender, ObjectAddress receiver) implements Comparable<Pair> {
    /** For hash maps, as {@link ObjectAddress#compareTo} is. */
    @Override
    public int compareTo(Pair other) {
      int order = sender.compareTo(other.sender);
      return order != 0 ? order : receiver.compareTo(other.receiver);
    }
  }

  /** Opens the messages that the shard's earlier owners left. */
  public MessageOutbox(ObjectHost host, Head head, Forwarder forwarder) {
    this.host = host;
    this.forwarder = forwarder;
    long windowBytes = host.limits().windowBytes() / 4;
    index = new PagedIndex<>(host, head, Layout.MESSAGES, windowBytes, Outgoing::new);
    tenurePrefix = Layout.MESSAGES.number(Origin.of(head).ordinalOf(host.tenure()));
  }

  /** Loads more messages, and resumes the conversations that have backed off. */
  public void tick(long nowNanos) {
    index.tick(nowNanos);
    conversations.values().removeIf(Conversation::isOver);
    stirred.addAll(conversations.values());
  }

  /** Sends what may be sent, and forgets what has been accepted. */
  public void flush() {
    if (holds > 0) {
      stirred.clear(); // The next tick stirs them all again.
      return;
    }
    while (!stirred.isEmpty()) {
      stirred.remove().send();
    }
    if (!accepted.isEmpty()) {
      index.delete(accepted);
      accepted.clear();
    }
  }

  /** For a backup: neither sends nor forgets a message until {@link #resume}. Turns go on. */
  public void hold() {
    holds++;
  }

  /** Ends one {@link #hold}. */
  public void resume() {
    holds--;
  }

  /** Any thread may ask. */
  boolean isFull() {
    return index.size() >= host.limits().messageBacklog();
  }

  /** Within a turn of the sender: numbers a message, and adds it. */
  void post(Turn turn, ObjectAddress to, Envelope.Kind kind, String handler, byte[] payload) {
    if (payload.length > PAYLOAD_BYTES_MAX) {
      throw new IllegalArgumentException("a message may have " + PAYLOAD_BYTES_MAX + " bytes");
    }
    Key sentKey = Layout.Part.SENT.of(turn.address()).address(to);
    byte[] sent = turn.state().get(sentKey);
    long sequence = sent == null ? 0 : new Decoder(sent).number();
    turn.state().write(sentKey, new Encoder(10).number(sequence + 1).toBytes());

    Key key = tenurePrefix.number(made.incrementAndGet());
    byte[] envelope =
        new Envelope(turn.address(), to, sequence, kind, handler, payload, turn.trace()).encode();
    turn.state().writeUnread(key, envelope);
    turn.emit(index.changed(key, envelope));
  }

  private long nanos() {
    return host.ports().clock().nanos();
  }

  private final class Outgoing extends Row {
    private final Envelope envelope;
    private final Pair pair;
    private int failures;

    Outgoing(Key key, byte[] value) {
      super(key, value);
      envelope = Envelope.decode(value);
      pair = new Pair(envelope.sender(), envelope.receiver());
    }

    @Override
    protected void loaded() {
      conversations.computeIfAbsent(pair, _ -> new Conversation()).add(this);
    }

    @Override
    protected boolean isStuck() {
      Conversation conversation = conversations.get(pair);
      return conversation != null
          && nanos() - conversation.progressAtNanos > host.limits().burstNanos();
    }
  }

  /** One pair's messages: many at a time while all goes well, and one at a time after a setback. */
  private final class Conversation {
    private final TreeMap<Long, Outgoing> unsent = new TreeMap<>();
    private long lastAdded = -1;
    private int inFlight;
    private int setbacks;
    private long progressAtNanos = nanos();
    private long resumeAtNanos;

    void add(Outgoing message) {
      // Rows that were set aside have come back. If they inherited the back-off of the later rows
      // that failed without them, they would be set aside again before they were ever tried.
      if (message.envelope.sequence() <= lastAdded) {
        setbacks = 0;
        progressAtNanos = nanos();
      }
      lastAdded = message.envelope.sequence();
      unsent.put(message.envelope.sequence(), message);
      stirred.add(this);
    }

    void send() {
      while (!unsent.isEmpty()) {
        if (unsent.firstEntry().getValue().isGone()) {
          unsent.pollFirstEntry();
        } else if (maySend()) {
          Outgoing message = unsent.pollFirstEntry().getValue();
          inFlight++;
          host.ports().metrics().count(Count.SENT_MESSAGES);
          boolean lastChance = message.failures >= FAILURES_BEFORE_PARKING;
          forwarder.carry(
              new Errand.Delivery(message.envelope, lastChance), end -> finish(message, end));
        } else {
          return;
        }
      }
    }

    boolean isOver() {
      return inFlight == 0 && unsent.isEmpty();
    }

    private boolean maySend() {
      return setbacks == 0
          ? inFlight < IN_FLIGHT_PER_PAIR_MAX
          : inFlight == 0 && nanos() - resumeAtNanos >= 0;
    }

    private void finish(Outgoing message, Outcome outcome) {
      inFlight--;
      if (outcome == Outcome.Receipt.ACCEPTED) {
        accepted.add(message.key());
        setbacks = 0;
        progressAtNanos = nanos();
        stirred.add(this);
        return;
      }
      if (outcome == Outcome.Receipt.FAILED) {
        message.failures++;
      }
      if (!message.isGone()) {
        unsent.put(message.envelope.sequence(), message);
      }
      // All that was in flight behind a setback comes back too, and counts as the same one.
      if (setbacks == 0 || nanos() - resumeAtNanos >= 0) {
        resumeAtNanos = nanos() + Backoff.nanos(++setbacks, host.ports().random());
      }
    }
  }
}
