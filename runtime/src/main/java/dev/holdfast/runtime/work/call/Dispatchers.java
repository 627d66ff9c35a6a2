package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Destination;
import dev.holdfast.replication.Invariant;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.routing.Forwarder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's {@link Dispatcher} for each destination, and what they share. */
public final class Dispatchers {
  private final AnswerHandoff handoff;
  private final AnswerBudget answers;
  private final CallSendBudgets sendBudgets;
  private final Map<String, Dispatcher> byName = new LinkedHashMap<>();
  private final List<Dispatcher> all;

  /** Makes dispatchers with nothing to send. */
  public Dispatchers(
      AppDefinition application, Forwarder forwarder, RuntimePorts ports, Limits limits) {
    handoff = new AnswerHandoff(forwarder, ports.clock(), ports.format(), limits);
    answers = new AnswerBudget(limits.nodeAnswerBytes());
    for (Destination to : application.destinations()) {
      byName.put(to.name(), new Dispatcher(to, ports, answers, handoff));
    }
    all = List.copyOf(byName.values());
    sendBudgets = new CallSendBudgets(Set.copyOf(byName.keySet()), application.retired(), limits);
  }

  /** For the loop: hands on what the gates have released. */
  public void flush() {
    handoff.flush();
    for (int i = 0; i < all.size(); i++) {
      all.get(i).flush();
    }
  }

  /** For the loop: lets those that have work see time pass. */
  public void tick() {
    all.forEach(Dispatcher::tick);
  }

  /** For the loop: returns whether any call is under way, or waiting to be. */
  public boolean areBusy() {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).isBusy()) {
        return true;
      }
    }
    return false;
  }

  /** For the loop: returns whether an answer may still come, or has yet to reach its owner. */
  public boolean awaitAnswers() {
    return inFlight() > 0 || !handoff.isIdle();
  }

  /** Returns the number of attempts under way. */
  public int inFlight() {
    return all.stream().mapToInt(Dispatcher::inFlight).sum();
  }

  /** At rest: checks that no call is in hand, and that none has kept any room. */
  public void checkAtRest() {
    Invariant.check(!awaitAnswers(), "an attempt or its answer is under way");
    sendBudgets.checkAtRest();
    answers.checkAtRest();
    all.forEach(it -> it.slots().checkAtRest());
  }

  Stream<Destination> destinations() {
    return all.stream().map(Dispatcher::destination);
  }

  /** For any thread: returns null if the jar has no such destination. */
  @Nullable Dispatcher dispatcherOf(String destination) {
    return byName.get(destination);
  }

  /** For any thread. A kind that this jar cannot send has one that stays empty. */
  CallDebt debtOf(SendBudget kind, Clock clock) {
    Dispatcher dispatcher = byName.get(kind.destination());
    return dispatcher != null ? dispatcher.slots().debtOf(kind, clock) : CallDebt.none();
  }

  CallSendBudgets sendBudgets() {
    return sendBudgets;
  }

  AnswerBudget answers() {
    return answers;
  }

  AnswerHandoff handoff() {
    return handoff;
  }
}
