package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.admission.Admission;
import dev.holdfast.runtime.admission.Credits;
import dev.holdfast.runtime.admission.NodeRoom;
import dev.holdfast.runtime.admission.ShardRoom;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Buyers, the real {@link Lines} of their entry nodes, and the real {@link Credits} of one object,
 * whose pace a test dictates. Those who are due wait outside while all connections are in use.
 */
final class Crowd {
  static final long MILLI = 1_000_000;

  private static final ObjectAddress HOT = new ObjectAddress("show", "hot");
  private static final Outcome ANSWER = new Outcome.Answered(new Response(200, new byte[0]));
  private static final Invocation REQUEST =
      new Invocation.Request(new ObjectRequest(HOT, "POST", "/", new byte[0], "key", true));

  final NodeRoom room = new NodeRoom(Limits.DEFAULTS);
  final List<Entry> entries;
  IntSupplier door;
  int connections = Integer.MAX_VALUE;
  int gateMillis;
  boolean comesBack;
  boolean knowsCredits = true;

  int millis;
  int outside;
  int inside;

  // Since the last resetCounts.
  int served;
  int refusals;
  int timeOuts;
  int reachedOwner;
  int unusedTurns;
  int longestWaitMillis;
  int longestRefusalMillis;
  int shortestRefusalMillis;

  int firstRefusalMillis = -1;

  private final Admission admission = new Admission(new ShardRoom(room, null), HOT);
  private final ArrayDeque<Sent> mailbox = new ArrayDeque<>();
  private final ArrayDeque<Held> gate = new ArrayDeque<>();

  private record Sent(Entry from, PendingInvocation invocation) {}

  private record Held(Sent sent, int untilMillis) {}

  Crowd(int nodes) {
    entries = IntStream.range(0, nodes).mapToObj(Entry::new).toList();
    var random = new Random(1);
    door = () -> random.nextInt(nodes);
    resetCounts();
  }

  int queuedAtOwner() {
    return mailbox.size();
  }

  int unserved() {
    return outside + inside;
  }

  void resetCounts() {
    served = 0;
    refusals = 0;
    timeOuts = 0;
    reachedOwner = 0;
    unusedTurns = 0;
    longestWaitMillis = 0;
    longestRefusalMillis = 0;
    shortestRefusalMillis = Integer.MAX_VALUE;
    entries.forEach(entry -> entry.longestWaitMillis = 0);
  }

  /** As after a takeover that kept buyers waiting. */
  void giveNewOwnerItsTime() {
    entries.forEach(it -> it.lines.onNewOwner(nanos() + Limits.DEFAULTS.deadlineNanos(), nanos()));
  }

  /** So many buyers come, time passes, and the object then ends at most so many turns. */
  void step(int due, int stepMillis, int turnsMax) {
    for (outside += due; outside > 0 && inside < connections; outside--) {
      inside++;
      entries.get(door.getAsInt()).lines.offer(new PendingInvocation(REQUEST, _ -> {}, nanos()));
    }
    entries.forEach(Entry::flush);
    millis += stepMillis;
    int turns = Math.min(turnsMax, mailbox.size());
    unusedTurns += turnsMax - turns;
    admission.credits().onServed(turns, nanos());
    for (int i = 0; i < turns; i++) {
      gate.add(new Held(mailbox.remove(), millis + gateMillis));
    }
    while (!gate.isEmpty() && gate.element().untilMillis <= millis) {
      admission.credits().onAnswered(1);
      Sent sent = gate.remove().sent;
      sent.from.end(sent.invocation, ANSWER);
    }
    room.tick(nanos());
  }

  private long nanos() {
    return millis * MILLI;
  }

  /** Plays the part of a {@link Route}, and of the {@link Responder} that it talks to. */
  final class Entry implements Lines.Way {
    int longestWaitMillis;

    private final NodeId id;
    private final Lines lines = new Lines(Limits.DEFAULTS, this, 0);
    private final List<PendingInvocation> unsent = new ArrayList<>();
    private int underWay;
    private int heardAtMillis;

    private Entry(int number) {
      id = new NodeId("n" + number);
    }

    boolean hasLine() {
      return !lines.isIdle();
    }

    @Override
    public void pass(PendingInvocation invocation) {
      underWay++;
      unsent.add(invocation);
    }

    @Override
    public void finish(PendingInvocation invocation, Outcome outcome) {
      inside--;
      int waitedMillis = millis - (int) (invocation.startedAtNanos / MILLI);
      if (outcome instanceof Outcome.Answered) {
        served++;
        longestWaitMillis = Math.max(longestWaitMillis, waitedMillis);
        Crowd.this.longestWaitMillis = Math.max(Crowd.this.longestWaitMillis, waitedMillis);
        return;
      }
      outside += comesBack ? 1 : 0;
      if (outcome instanceof Refused) {
        refusals++;
        firstRefusalMillis = firstRefusalMillis < 0 ? millis : firstRefusalMillis;
        longestRefusalMillis = Math.max(longestRefusalMillis, waitedMillis);
        shortestRefusalMillis = Math.min(shortestRefusalMillis, waitedMillis);
      } else {
        timeOuts++;
      }
    }

    @Override
    public int underWayTo(ObjectAddress object) {
      return underWay;
    }

    private void flush() {
      if (millis % 250 == 0 && underWay >= 16 && millis - heardAtMillis >= 250) {
        lines.onLate(HOT, underWay, nanos());
      }
      lines.drain(nanos());
      for (PendingInvocation invocation : unsent) {
        reachedOwner++;
        int demand = lines.demandBehind(invocation);
        if (knowsCredits && demand > 0) {
          admission.credits().onDemand(id, demand, nanos());
        }
        if (admission.isOverloaded(false, nanos())) {
          end(invocation, new Refused(Refusal.OVERLOADED));
        } else {
          admission.credits().onQueued(nanos());
          mailbox.add(new Sent(this, invocation));
        }
      }
      unsent.clear();
    }

    private void end(PendingInvocation invocation, Outcome outcome) {
      underWay--;
      heardAtMillis = millis;
      Credits credits = knowsCredits ? room.creditsOf(HOT) : null;
      lines.onOutcome(invocation, outcome, credits == null ? 0 : credits.shareOf(id), nanos());
      finish(invocation, outcome);
    }
  }
}
