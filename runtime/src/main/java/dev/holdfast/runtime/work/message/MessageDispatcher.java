package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.backup.upload.DatedShard;
import dev.holdfast.runtime.backup.upload.Mark;
import dev.holdfast.runtime.object.turn.MailboxSender;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Sink;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.SystemEvent;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt at each message that a shard's objects hand over, and posts the outcomes to
 * them in bulk. For the loop only, but where a method says otherwise.
 *
 * <p>A busy sender's messages are gathered for a moment, and leave together. Their receivers then
 * share wake-ups, entries and syncs, and the sender takes their receipts once a tick. See
 * journal/what-a-ticket-costs.md.
 *
 * <p>Many quiet senders have nothing to gather. But on a busy node their entries, and their
 * receivers', wait to share the packets and syncs of other writes. See
 * journal/a-write-in-the-fleet.md.
 */
final class MessageDispatcher {
  /** A sender that leaves this long between its messages, on average, never waits. */
  private static final long QUIET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int QUIET_BURST = 10;
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** More would keep requests from the loop for over half a millisecond. */
  private static final int GATHERED_MESSAGES_MAX = 128;

  /** Each failure may have its message's row written again, and one turn must hold them all. */
  private static final int OUTCOMES_BYTES_MAX = 256 << 10;

  private final ObjectHost host;
  private final Forwarder forwarder;
  private final SendBudget sendBudget;
  private final Pace nodePace;
  private final DatedShard dated;
  private final ArrayDeque<Shipment> held = new ArrayDeque<>();
  private final SequencedSet<Shipment> underWay = new LinkedHashSet<>();
  private final ArrayDeque<Source> toPostAtFlush = new ArrayDeque<>();
  private final ArrayDeque<Source> toPostAtTick = new ArrayDeque<>();
  private final SequencedSet<Source> gathering = new LinkedHashSet<>();
  private int holds;

  /** The outcome of an attempt. */
  record Finished(Outgoing attempt, boolean isAccepted) {}

  private record Outcomes(Consumer<List<Finished>> listener, List<Finished> list)
      implements SystemEvent {
    @Override
    public void run(Turn turn) {
      listener.accept(list);
    }

    @Override
    public boolean canWait() {
      return true;
    }
  }

  /** One activation that sends messages. */
  private final class Source implements Sink<Outgoing> {
    private final MailboxSender mailboxSender;
    private final Consumer<List<Finished>> listener;
    private final List<Outgoing> gathered = new ArrayList<>();
    private List<Finished> finished = new ArrayList<>();
    private final Pace pace =
        new Pace(QUIET_INTERVAL_NANOS, QUIET_BURST, host.ports().clock().nanos());
    private long gatheringSinceNanos;
    private boolean postsAtFlush;

    Source(MailboxSender mailboxSender, Consumer<List<Finished>> listener) {
      this.mailboxSender = mailboxSender;
      this.listener = listener;
    }

    @Override
    public boolean isAwaited(List<Outgoing> attempts) {
      return !nodePace.isBusy(host.ports().clock().nanos())
          || sendBudget.isCrowded()
          || countPatient(attempts) < attempts.size();
    }

    @Override
    public void release(List<Outgoing> attempts) {
      long nowNanos = host.ports().clock().nanos();
      int patient = countPatient(attempts);
      boolean canWait = patient == attempts.size() && !sendBudget.isCrowded();
      boolean gathers = canWait && pace.isBusy(nowNanos);
      boolean mayLinger = gathers || (canWait && nodePace.isBusy(nowNanos));
      pace.add(patient, nowNanos);
      nodePace.add(patient, nowNanos);
      gathered.addAll(attempts);
      if (!gathers || gathered.size() >= GATHERED_MESSAGES_MAX) {
        ship(mayLinger);
      } else if (gathering.add(this)) {
        gatheringSinceNanos = nowNanos;
      }
    }

    void ship(boolean canWait) {
      gathering.remove(this);
      held.add(new Shipment(this, gathered, canWait));
      gathered.clear();
      sendUnlessHeld();
    }

    void add(Finished outcome, boolean canWait) {
      if (!canWait && !postsAtFlush) {
        postsAtFlush = true;
        toPostAtFlush.add(this);
        host.flushSoon();
      } else if (finished.isEmpty()) {
        toPostAtTick.add(this);
      }
      finished.add(outcome);
    }

    void post() {
      postsAtFlush = false;
      List<Finished> all = finished;
      finished = new ArrayList<>();
      int from = 0;
      long bytes = 0;
      for (int to = 1; to <= all.size(); to++) {
        bytes += all.get(to - 1).attempt.weightBytes();
        if (bytes >= OUTCOMES_BYTES_MAX || to == all.size()) {
          mailboxSender.post(new Outcomes(listener, all.subList(from, to)));
          from = to;
          bytes = 0;
        }
      }
    }
  }

  /** Messages of one sender that leave together. */
  private final class Shipment {
    private final Source source;
    private final boolean canWait;

    /** Those that have their outcomes are null. */
    private final @Nullable Outgoing[] attempts;

    private final List<Runnable> cancellers;
    private int unfinished;
    private long sentAtNanos;

    Shipment(Source source, List<Outgoing> attempts, boolean canWait) {
      this.canWait = canWait;
      this.source = source;
      this.attempts = attempts.toArray(new Outgoing[0]);
      cancellers = new ArrayList<>(attempts.size());
      unfinished = attempts.size();
    }

    void send() {
      sentAtNanos = host.ports().clock().nanos();
      underWay.add(this);
      Mark mark = dated.mark();
      host.ports().metrics().count(RuntimeMetrics.Count.SENT_MESSAGES, attempts.length);
      for (int i = 0; i < attempts.length; i++) {
        int place = i;
        Outgoing attempt = Objects.requireNonNull(attempts[i]);
        cancellers.add(
            forwarder.carry(
                new Invocation.Delivery(attempt.envelope(), attempt.predecessor(), canWait, mark),
                outcome -> finish(place, isAccepted(attempt, outcome))));
      }
    }

    private boolean isAccepted(Outgoing attempt, Outcome outcome) {
      if (outcome instanceof Outcome.Accepted(Mark mark)) {
        dated.hear(mark, attempt.envelope().receiver());
        return true;
      }
      return outcome == Outcome.Receipt.ACCEPTED;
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
        source.add(new Finished(attempt, isAccepted), canWait);
        if (--unfinished == 0) {
          underWay.remove(this);
        }
      }
    }
  }

  MessageDispatcher(ObjectHost host, Forwarder forwarder, NodeMessages node, DatedShard dated) {
    this.dated = dated;
    this.host = host;
    this.forwarder = forwarder;
    sendBudget = node.sendBudget;
    nodePace = node.pace;
  }

  /**
   * For any thread: returns where an activation hands over its messages. Its turns get the
   * outcomes.
   */
  Sink<Outgoing> open(ObjectQueues sender, Consumer<List<Finished>> listener) {
    return new Source(sender.mailboxSender(), listener);
  }

  void tick(long nowNanos) {
    while (!gathering.isEmpty()
        && nowNanos - gathering.getFirst().gatheringSinceNanos >= GATHER_NANOS) {
      gathering.getFirst().ship(true);
    }
    giveUpIfCrowded(nowNanos);
    postUnlessHeld(toPostAtTick);
  }

  boolean isAtRest() {
    return gathering.isEmpty() && underWay.isEmpty() && toPostAtTick.isEmpty();
  }

  boolean isGathering() {
    return !gathering.isEmpty() || (holds == 0 && !toPostAtTick.isEmpty());
  }

  /** Gives up on slow receivers early if others may need the room that their messages hold. */
  private void giveUpIfCrowded(long nowNanos) {
    while (!underWay.isEmpty()
        && nowNanos - underWay.getFirst().sentAtNanos > host.limits().burstNanos()
        && sendBudget.isCrowded()) {
      underWay.getFirst().giveUp();
    }
  }

  /** Posts the outcomes that the loop's last burst has brought. */
  void flush() {
    sendUnlessHeld();
    postUnlessHeld(toPostAtFlush);
  }

  void hold() {
    holds++;
  }

  void resume() {
    holds--;
    host.flushSoon();
  }

  private static int countPatient(List<Outgoing> attempts) {
    int patient = 0;
    for (Outgoing attempt : attempts) {
      patient += attempt.canWait() ? 1 : 0;
    }
    return patient;
  }

  private void postUnlessHeld(ArrayDeque<Source> sources) {
    while (holds == 0 && !sources.isEmpty()) {
      sources.remove().post();
    }
  }

  private void sendUnlessHeld() {
    while (holds == 0 && !held.isEmpty()) {
      held.remove().send();
    }
  }
}
