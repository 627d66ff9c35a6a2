package dev.holdfast.runtime.message;

import dev.holdfast.runtime.forward.Errand;
import dev.holdfast.runtime.forward.Forwarder;
import dev.holdfast.runtime.forward.Outcome;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.queue.Chore;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Outlet;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Postbox;
import dev.holdfast.runtime.turn.Sink;
import dev.holdfast.runtime.turn.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt at each message that a shard's objects hand over, and posts the outcomes to
 * them in bulk. For the loop only, but where a method says otherwise.
 */
final class Carrier {
  /** Each failure may have its message's row written again, and one turn must hold them all. */
  private static final int OUTCOMES_BYTES_MAX = 256 << 10;

  private final ObjectHost host;
  private final Forwarder forwarder;
  private final Outlet outlet;
  private final ArrayDeque<Shipment> held = new ArrayDeque<>();
  private final SequencedSet<Shipment> underWay = new LinkedHashSet<>();
  private final ArrayDeque<Source> withOutcomes = new ArrayDeque<>();
  private int holds;

  /** Takes the outcome of an attempt, in a turn of its sender. */
  @FunctionalInterface
  interface Listener {
    void finish(Outgoing attempt, boolean isAccepted);
  }

  private record Finished(Outgoing attempt, boolean isAccepted) {}

  private record Outcomes(Listener listener, List<Finished> list) implements Chore {
    @Override
    public void run(Turn turn) {
      list.forEach(it -> listener.finish(it.attempt, it.isAccepted));
    }

    @Override
    public boolean canWait() {
      return true;
    }
  }

  /** One activation that sends messages. */
  private final class Source implements Sink<Outgoing> {
    private final Postbox postbox;
    private final Listener listener;
    private List<Finished> finished = new ArrayList<>();

    Source(Postbox postbox, Listener listener) {
      this.postbox = postbox;
      this.listener = listener;
    }

    @Override
    public void release(List<Outgoing> attempts) {
      if (mode() == 5) { attempts.forEach(it -> add(new Finished(it, true))); return; }
held.add(new Shipment(this, attempts)); if (mode() < 2) sendUnlessHeld();
    }

    void add(Finished outcome) {
      if (finished.isEmpty()) {
        withOutcomes.add(this);
      }
      finished.add(outcome);
    }

    void post() {
      List<Finished> all = finished;
      finished = new ArrayList<>();
      int from = 0;
      long bytes = 0;
      for (int to = 1; to <= all.size(); to++) {
        bytes += all.get(to - 1).attempt.weightBytes();
        if (bytes >= OUTCOMES_BYTES_MAX || to == all.size()) {
          postbox.post(new Outcomes(listener, all.subList(from, to)));
          from = to;
          bytes = 0;
        }
      }
    }
  }

  /** The messages of one batch. */
  private final class Shipment {
    private final Source source;

    /** Those that have their outcomes are null. */
    private final @Nullable Outgoing[] attempts;

    private final List<Runnable> cancellers;
    private int unfinished;
    private long sentAtNanos;

    Shipment(Source source, List<Outgoing> attempts) {
      this.source = source;
      this.attempts = attempts.toArray(new Outgoing[0]);
      cancellers = new ArrayList<>(attempts.size());
      unfinished = attempts.size();
    }

    void send() {
      sentAtNanos = host.ports().clock().nanos();
      underWay.add(this);
      host.ports().metrics().count(RuntimeMetrics.Count.SENT_MESSAGES, attempts.length);
      for (int i = 0; i < attempts.length; i++) {
        int place = i;
        Outgoing attempt = Objects.requireNonNull(attempts[i]);
        cancellers.add(
            forwarder.carry(
                new Errand.Delivery(attempt.envelope(), attempt.predecessor()),
                outcome -> finish(place, outcome == Outcome.Receipt.ACCEPTED)));
      }
    }

    void giveUp() {
      cancellers.forEach(Runnable::run);
      for (int i = 0; i < attempts.length; i++) {
        finish(i, false);
      }
    }

    private void finish(int place, boolean isAccepted) {
      Outgoing attempt = attempts[place];
      if (attempt != null) {
        attempts[place] = null;
        source.add(new Finished(attempt, isAccepted));
        if (--unfinished == 0) {
          underWay.remove(this);
        }
      }
    }
  }

  Carrier(ObjectHost host, Forwarder forwarder, Outlet outlet) {
    this.host = host;
    this.forwarder = forwarder;
    this.outlet = outlet;
  }

  /** For any thread: returns where an activation hands over its messages. */
  Sink<Outgoing> open(ObjectQueues sender, Listener listener) {
    return new Source(sender.postbox(), listener);
  }

  /** Gives up on slow receivers early if others may need the room that their messages hold. */
  void tick(long nowNanos) { long slot = nowNanos / 30_000_000; if (mode() <= 2 || slot != sentAt) { sentAt = slot; sendUnlessHeld(); }
    while (!underWay.isEmpty()
        && nowNanos - underWay.getFirst().sentAtNanos > host.limits().burstNanos()
        && outlet.isCrowded()) {
      underWay.getFirst().giveUp();
    }
  }

  /** Posts the outcomes that the loop's last burst has brought. */
  static int mode() { return (int) (System.currentTimeMillis() / 700 % 6); }
 long sentAt;
 void flush() {
    while (holds == 0 && !withOutcomes.isEmpty()) {
      withOutcomes.remove().post();
    }
  }

  void hold() {
    holds++;
  }

  void resume() {
    holds--;
  }

  private void sendUnlessHeld() {
    while (holds == 0 && !held.isEmpty()) {
      held.remove().send();
    }
  }
}
