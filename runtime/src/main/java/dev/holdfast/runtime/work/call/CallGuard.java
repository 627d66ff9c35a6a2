package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.Guarded;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Outbox;
import java.util.List;
import java.util.function.Consumer;

/** A1, A2: a lane of calls, as the timers that guard them see it. For the object's worker only. */
final class CallGuard implements Guarded {
  private final Turn turn;
  private final CallLane calls;
  private final Outbox<PendingCall> outbox;
  private final Doubts doubts;
  private final Watermark arrived;
  private final Watermark written;
  private final UnfinishedAnswers unfinished = new UnfinishedAnswers();

  CallGuard(Turn turn, CallLane calls, Caller caller, Outbox<PendingCall> outbox, Doubts doubts) {
    this.turn = turn;
    this.calls = calls;
    this.outbox = outbox;
    this.doubts = doubts;
    Consumer<Watermark.Wish> ask = wish -> calls.dispatcher().askForWatermark(caller, wish);
    arrived = new Watermark(false, ask, (_, _) -> {});
    written = new Watermark(true, ask, this::onLook);
  }

  @Override
  public boolean hasHeardThrough(long millis, boolean awaitsTransit) {
    Watermark watermark = awaitsTransit ? written : arrived;
    boolean mayHaveNews = outbox.hasHandedOver() || calls.former().mayBeUnderWay();
    return !calls.former().awaitsOldNews()
        && (!mayHaveNews || watermark.covers(millis, turn.wallMillis()));
  }

  @Override
  public List<ItemNumber> unfinishedMadeBy(long millis) {
    return unfinished.numbersOf(
        it -> it.madeAtMillis() <= millis && it.life() == turn.life().number());
  }

  @Override
  public boolean awaitsUnfinished(List<ItemNumber> calls, long dueMillis) {
    boolean awaits = unfinished.delay(calls, dueMillis);
    if (awaits) {
      written.askFor(dueMillis, turn.wallMillis());
    }
    return awaits;
  }

  @Override
  public void doubtIfUnfinished(ItemNumber number) {
    UnfinishedAnswers.Attempt attempt = unfinished.find(number);
    if (attempt != null) {
      attempt.cutOff().run();
      calls.doubt(attempt.call(), Doubt.UNFINISHED);
    }
  }

  @Override
  public boolean mayBeUnderWay(ItemNumber call) {
    FormerAttempts former = calls.former();
    return outbox.handedOver(call) != null || (former.mayBeUnderWay() && former.mayHaveTried(call));
  }

  @Override
  public boolean isInDoubt(ItemNumber number) {
    PendingCall call =
        calls.isRetired() || !doubts.mayContain(number) ? null : calls.rows().find(number);
    return call != null && doubts.contain(call);
  }

  @Override
  public long firstDoubtMillis() {
    return calls.isRetired() ? Lane.NEVER : doubts.firstOf(turn.life().number()).madeAtMillis();
  }

  @Override
  public void onTimedOut(ItemNumber call, long dueMillis) {
    calls.onTimedOut(call, dueMillis);
  }

  @Override
  public long lastMadeMillis() {
    return calls.lastMadeMillis();
  }

  @Override
  public void hasten(ItemNumber call) {
    calls.hasten(call);
  }

  @Override
  public void hastenFirstDoubt() {
    hasten(doubts.firstOf(turn.life().number()).number());
  }

  void observeClock(long nowMillis) {
    arrived.observe(nowMillis);
    written.observe(nowMillis);
  }

  private void onLook(List<UnfinishedAnswers.Attempt> answering, long askedAtMillis) {
    unfinished.onLook(
        answering.stream().filter(it -> !doubts.contain(it.call())).toList(),
        askedAtMillis,
        turn.wallMillis());
  }
}
