package dev.holdfast.runtime.work.call;

import dev.holdfast.api.Destination;
import dev.holdfast.api.Headers;
import dev.holdfast.runtime.object.turn.Event;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.RuntimeMetrics;
import dev.holdfast.runtime.port.RuntimeMetrics.Count;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.queue.SystemEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one attempt at each call to a destination, within its limits, and tells the callers what
 * came of it in the order in which it learns that. For the calls' thread, but where a method says
 * otherwise.
 */
final class Attempts {
  private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);

  /** An answer may have been refused long before its end. */
  private static final int EXPECTED_PER_REFUSED_BYTE = 16;

  /** A question that is only repeated is answered no sooner. */
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int TOO_MANY_REQUESTS = 429;
  private static final String NO_ROOM = "no room for the answer";
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Destination destination;
  private final CallTransport transport;
  private final Clock clock;
  private final StallDetector stallDetector;
  private final AnswerBudget answers;
  private final AnswerHandoff handoff;
  private final Slots slots;
  private final Permits permits;
  private final WireRate wireRate;
  private final Set<UnderWay> underWay = new LinkedHashSet<>();
  private final List<FiledAnswer> filed = new ArrayList<>();
  private final List<Question> questions = new ArrayList<>();
  private final List<Caller> withNews = new ArrayList<>();
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();
  private boolean willSettle;
  private long ranAtNanos;
  private long ranAtMillis;
  private long stallsSeen;
  private long lagAtTickNanos;
  private long quietUntilNanos;
  private long quietOnDoubtsUntilNanos;
  private long reviewedAtNanos;
  private volatile int inFlight;
  private volatile boolean isBusy;

  /** A caller's wish for its {@link Watermark}. */
  private static final class Question {
    final Caller caller;
    final Watermark.Wish wish;
    final long askedAtNanos;
    long unheardMillis;

    Question(Caller caller, Watermark.Wish wish, long askedAtNanos) {
      this.caller = caller;
      this.wish = wish;
      this.askedAtNanos = askedAtNanos;
    }

    /** Notes how far its caller has heard, and returns whether that is far enough. */
    boolean hear(long readThroughNanos, long transitNanos) {
      long heardThroughNanos = readThroughNanos - (wish.awaitsTransit() ? transitNanos : 0);
      long unheardNanos = caller.hasAttemptsUnderWay() ? askedAtNanos - heardThroughNanos : 0;
      unheardMillis = Math.max(0, Math.ceilDiv(unheardNanos, 1_000_000));
      return unheardMillis == 0
          || (readThroughNanos - askedAtNanos >= 0 && unheardMillis <= wish.agoMillis());
    }
  }

  private final class UnderWay implements CallTransport.Leave {
    final Slots.Slot slot;
    final PendingCall call;
    final AnswerBudget.Share room;
    final long startedAtNanos = ranAtNanos;
    private boolean isDoubted;

    /** Who hears of it: its caller, or that one's heir. */
    Caller recipient;

    /** It was not written, only because that would have passed the rate. */
    volatile boolean isEarly;

    /** The transport sets it before it reports the outcome. */
    long leftAtNanos = startedAtNanos;

    UnderWay(Slots.Slot slot) {
      this.slot = slot;
      call = slot.call();
      recipient = call.caller();
      boolean hasDeadline = call.stored().deadlineMillis() != CallOptions.NO_DEADLINE;
      room = answers.shareFor(call.caller().address(), hasDeadline ? transport : null);
    }

    /** For any thread: decides whether its request leaves now. */
    @Override
    public boolean getAsBoolean() {
      if (!mayFinish() || clock.wallMillis() >= call.stored().deadlineMillis()) {
        return false;
      }
      isEarly = !wireRate.tryTake();
      if (!isEarly) {
        leftAtNanos = clock.nanos();
        call.caller().onDeparture();
      }
      return !isEarly;
    }

    @Override
    public boolean mayFinish() {
      return call.isAwaited() && call.caller().isConfirmed();
    }

    void doubt(Doubt cause) {
      doubt(cause, cause.words());
    }

    void doubt(Doubt cause, String reason) {
      if (!isDoubted) {
        isDoubted = true;
        logDoubt(reason);
        tell(recipient, new Doubted(call, cause));
      }
    }
  }

  Attempts(
      Destination destination,
      RuntimePorts ports,
      AnswerBudget answers,
      AnswerHandoff handoff,
      StallDetector stallDetector) {
    this.stallDetector = stallDetector;
    this.destination = destination;
    this.answers = answers;
    this.handoff = handoff;
    transport = ports.calls();
    clock = ports.clock();
    slots = new Slots(destination);
    permits = new Permits(destination.ratePerSecond(), clock.nanos());
    wireRate = new WireRate(destination.ratePerSecond(), clock);
    quietUntilNanos = clock.nanos();
    quietOnDoubtsUntilNanos = clock.nanos();
    reviewedAtNanos = clock.nanos();
  }

  /** For any thread. */
  int inFlight() {
    return inFlight;
  }

  /** For any thread, where its methods say so. */
  Slots slots() {
    return slots;
  }

  /** For any thread: returns whether any call is under way, or waiting to be. */
  boolean isBusy() {
    return isBusy;
  }

  /** For the loop: passes on what has been counted since the last time. */
  void reportTo(RuntimeMetrics metrics) {
    metrics.count(Count.CALL_ATTEMPTS, started.getAndSet(0));
    metrics.count(Count.FAILED_CALL_ATTEMPTS, failed.getAndSet(0));
  }

  void add(List<PendingCall> calls) {
    long nowNanos = clock.nanos();
    calls.forEach(call -> slots.add(call, nowNanos));
  }

  void addAhead(PendingCall call) {
    slots.addAhead(call, clock.nanos());
  }

  void addFirst(PendingCall call) {
    slots.addFirst(call);
  }

  void askForWatermark(Caller caller, Watermark.Wish wish, long askedAtNanos) {
    questions.add(new Question(caller, wish, askedAtNanos));
  }

  /** A2: has the attempts of a lane's former activations report to its present one. */
  void adopt(Caller heir) {
    for (UnderWay attempt : underWay) {
      if (heir.succeeds(attempt.recipient)) {
        attempt.recipient = heir;
        heir.addUnderWay(1);
        heir.addAdopted(1);
      }
    }
    reportIfAdoptedHaveEnded(heir);
    postNews();
    heir.postAfterOldNews((SystemEvent) _ -> heir.consumer().former().onOldNews());
  }

  private void reportIfAdoptedHaveEnded(Caller heir) {
    if (!heir.hasAdopted()) {
      tell(heir, (SystemEvent) _ -> heir.consumer().former().onAllEnded());
    }
  }

  void tick() {
    filed.removeIf(this::tryDeliver);
    lagAtTickNanos = transport.unreadNanos(destination);
    if (clock.nanos() - reviewedAtNanos >= REVIEW_NANOS) {
      reviewedAtNanos = clock.nanos();
      slots.purge(this::tryExpire);
      if (underWay.stream().anyMatch(it -> isOverdue(it.call) && !it.room.hasLeft())) {
        transport.recall(destination);
      }
      for (UnderWay attempt : underWay) {
        // Attempts that hang bring no answers, and must not keep the window from retries.
        if (reviewedAtNanos - attempt.startedAtNanos >= REVIEW_NANOS / 2) {
          attempt.call.setInWindow(false);
        }
      }
    }
    slots.review(
        (caller, calls) -> tell(caller, (SystemEvent) _ -> caller.consumer().putBack(calls)),
        clock.nanos());
  }

  void onUnreadable(PendingCall call, @Nullable String why) {
    failed.incrementAndGet();
    if (mayLog()) {
      LOG.warn(
          "An answer of {} to {} cannot be read, so the call is sent again: {}",
          destination.name(),
          call.caller().address(),
          why);
    }
  }

  /** Ends a burst: starts what the limits allow, and posts each caller's news as one list. */
  void settle() {
    willSettle = false;
    // First, since a stall that has just ended must not count against the new attempts.
    noticeStall();
    startAll();
    if (!questions.isEmpty()) {
      answerQuestions();
    }
    postNews();
    inFlight = underWay.size() + filed.size();
    isBusy = !underWay.isEmpty() || !filed.isEmpty() || slots.hasWaiting();
  }

  private void postNews() {
    withNews.forEach(Caller::post);
    withNews.clear();
  }

  private void startAll() {
    permits.refill(ranAtNanos);
    int before = underWay.size();
    int capacity = transport.capacity(destination);
    slots.setCapacity(capacity, capacity == Integer.MAX_VALUE && transport.isShutOut(destination));
    if (before > capacity) {
      transport.recall(destination);
    }
    while (!permits.isEmpty()) {
      Slots.Slot slot = slots.take(ranAtNanos);
      if (slot == null) {
        break;
      }
      start(new UnderWay(slot));
      Caller caller = slot.call().caller();
      if (slot.from().isBacklog() && !slot.call().isAside() && slot.from().countOf(caller) == 0) {
        // Any turn has the lane read more of its backlog, and the next answer may be seconds away.
        tell(caller, (SystemEvent) _ -> {});
      }
    }
    if (underWay.size() > before) {
      started.addAndGet(underWay.size() - before);
      transport.flush();
    }
    if (slots.lacksConnections()) {
      transport.askForMore(destination);
    }
  }

  private boolean isOverdue(PendingCall call) {
    return ranAtMillis >= call.stored().deadlineMillis();
  }

  /** Ends a call that is not under way if its deadline has passed, and returns whether it did. */
  private boolean tryExpire(PendingCall call) {
    if (!isOverdue(call)) {
      return false;
    }
    call.take();
    call.settle();
    byte[] kept = Trouble.of(call.entry()).answer();
    AnswerBudget.Share room = answers.shareFor(call.caller().address(), transport);
    byte[] result = kept.length > 0 ? kept : CallResults.EXPIRED;
    tell(call.caller(), Answer.to(call, result, room, handoff).unasked());
    return true;
  }

  private void start(UnderWay attempt) {
    if (tryExpire(attempt.call)) {
      slots.giveBack(attempt.slot);
      return;
    }
    int expectedBytes = Trouble.of(attempt.call.entry()).expectedBytes();
    if (!attempt.room.tryHold(expectedBytes)) {
      slots.giveBack(attempt.slot);
      attempt.call.settle();
      retryLater(attempt.call, NO_ROOM, expectedBytes);
      return;
    }
    underWay.add(attempt);
    attempt.call.onSent();
    attempt.call.caller().addUnderWay(1);
    attempt.slot.kind().onAttempt(ranAtNanos);
    permits.take();
    StoredCall call = attempt.call.stored();
    transport.send(
        new CallTransport.Attempt(
            destination,
            call.path(),
            call.idempotencyKey(),
            call.content().body(),
            call.trace(),
            attempt.room,
            call.head(),
            attempt),
        outcome -> onEnd(attempt, outcome));
  }

  private void onEnd(UnderWay attempt, CallTransport.Outcome outcome) {
    if (!willSettle) {
      willSettle = true;
      // An attempt may time out as the node wakes, before any tick and with its answer unread.
      noticeStall();
      transport.thread().execute(this::settle);
    }
    underWay.remove(attempt);
    attempt.recipient.addUnderWay(-1);
    slots.giveBack(attempt.slot);
    boolean isOver = true;
    switch (outcome) {
      case CallTransport.Answered(int status, _, Headers headers) when !isAnswer(status) ->
          onRefusal(attempt, status, headers);
      case CallTransport.Oversized(int status) when !isAnswer(status) ->
          onRefusal(attempt, status, Headers.NONE);
      case CallTransport.Answered it -> {
        byte[] body = attempt.call.stored().head() == null ? it.body() : CallResults.encode(it);
        if (!onAnswer(attempt, body, null)) {
          fileOrDrop(attempt, it);
        }
      }
      case CallTransport.Filed it -> {
        onServed(attempt);
        onFiled(attempt, it);
      }
      case CallTransport.Oversized _ ->
          onAnswer(attempt, UnusableBody.STAND_IN, UnusableBody.OVERSIZED);
      case CallTransport.Unproven _ ->
          onAnswer(attempt, UnusableBody.STAND_IN, UnusableBody.UNPROVEN);
      case CallTransport.Failed it
          when it.kind() == CallTransport.Failure.RECALLED || attempt.isEarly -> {
        attempt.room.release();
        attempt.slot.from().putBack(attempt.call);
        isOver = false;
      }
      case CallTransport.Failed it when it.kind() == CallTransport.Failure.WITHDRAWN -> {
        // It is no failure of the service's. A call that is still open expires in place of a retry.
        attempt.room.release();
        retryLater(attempt.call, it.reason(), 0);
      }
      case CallTransport.Failed _ when attempt.room.refusedBytes() > 0 -> onDropped(attempt);
      case CallTransport.Failed(CallTransport.Failure kind, String reason) -> {
        noticeStall();
        if (kind == CallTransport.Failure.BROKEN) {
          attempt.doubt(Doubt.BROKEN, reason);
        } else if (kind == CallTransport.Failure.SILENT
            && lagAtTickNanos >= destination.timeout().toNanos()) {
          // A transport that has not run since the attempt began may never have written it.
          attempt.doubt(Doubt.STALLED);
        }
        if (kind == CallTransport.Failure.SILENT) {
          attempt.slot.kind().onTimeOut(ranAtNanos);
        } else {
          attempt.slot.kind().onRefusal(attempt.slot, ranAtNanos);
        }
        onFailure(attempt, reason, kind != CallTransport.Failure.UNSENT, 0);
      }
    }
    if (isOver) {
      attempt.call.settle();
    }
    if (attempt.recipient != attempt.call.caller()) {
      attempt.recipient.addAdopted(-1);
      reportIfAdoptedHaveEnded(attempt.recipient);
    }
  }

  private boolean isAnswer(int status) {
    return destination.answers().test(status);
  }

  /** A 5xx may pass by itself, but any other status is likely to need a person. */
  private void onRefusal(UnderWay attempt, int status, Headers headers) {
    if (status < 500 && mayLog()) {
      LOG.warn(
          "The destination {} refused a call with status {}, so it is sent again: {}. See `holdfast"
              + " calls`",
          destination.name(),
          status,
          kindOf(attempt.call));
    }
    if (status == TOO_MANY_REQUESTS || status >= 500) {
      attempt.slot.kind().onRefusal(attempt.slot, ranAtNanos);
    }
    long notBeforeMillis = RetryAfter.notBeforeMillis(headers, clock.wallMillis());
    onFailure(attempt, "status " + status, CallResults.mayHaveActed(status), notBeforeMillis);
  }

  private void onServed(UnderWay attempt) {
    if (attempt.slot.kind().isDown()) {
      LOG.info("The destination {} answers again: {}", destination.name(), kindOf(attempt.call));
    }
    Slots.Slot slot = attempt.slot;
    var answer =
        new Pace.Sample(
            slot.from() == slot.kind().newCalls,
            attempt.call.isAside(),
            slot.ahead(),
            ranAtNanos - attempt.startedAtNanos,
            attempt.leftAtNanos,
            lagAtTickNanos);
    slot.kind().onAnswer(attempt.call.caller(), answer, ranAtNanos);
  }

  /** Returns false if the answer has no room. A stand-in needs none. */
  private boolean onAnswer(UnderWay attempt, byte[] body, @Nullable UnusableBody unusable) {
    onServed(attempt);
    boolean fits = attempt.room.tryResize(body.length);
    if (fits) {
      countInWindow(attempt);
      tell(
          attempt.recipient,
          Answer.to(attempt.call, body, attempt.room, handoff).because(unusable));
    }
    return fits;
  }

  private void countInWindow(UnderWay attempt) {
    BacklogWindow window = attempt.call.caller().window();
    window.onAnswer(attempt.slot.from().isBacklog(), attempt.slot.kind().answerNanos(), ranAtNanos);
  }

  private void fileOrDrop(UnderWay attempt, CallTransport.Answered answer) {
    attempt
        .room
        .newFile()
        .filter(file -> file.tryAppend(answer.body()))
        .map(file -> new CallTransport.Filed(answer.status(), file, answer.headers()))
        .ifPresentOrElse(it -> onFiled(attempt, it), () -> onDropped(attempt));
  }

  /** The doubt keeps timers from passing the answer while it waits. */
  private void onFiled(UnderWay attempt, CallTransport.Filed answer) {
    attempt.room.release();
    attempt.doubt(Doubt.UNHANDLED);
    countInWindow(attempt);
    filed.add(new FiledAnswer(attempt.call, attempt.room, answer));
  }

  private boolean tryDeliver(FiledAnswer it) {
    boolean fits = it.tryReserve();
    if (fits) {
      it.load()
          .ifPresentOrElse(
              body -> tell(it.call().caller(), Answer.to(it.call(), body, it.room(), handoff)),
              () -> retryLater(it.call(), "the answer's file could not be read", 0));
    }
    return fits;
  }

  /** It is no sign that the service is down, which would slow every object's calls to it. */
  private void onDropped(UnderWay attempt) {
    failed.incrementAndGet();
    if (mayLog()) {
      LOG.warn(
          "There is no room for an answer of {} to {}, so the call will be sent again",
          destination.name(),
          attempt.call.caller().address());
    }
    attempt.doubt(Doubt.UNHANDLED);
    long expectedBytes = (long) attempt.room.refusedBytes() * EXPECTED_PER_REFUSED_BYTE;
    retryLater(attempt.call, NO_ROOM, Math.clamp(expectedBytes, 0, CallTransport.ANSWER_BYTES_MAX));
  }

  private void onFailure(
      UnderWay attempt, String reason, boolean mayHaveActed, long notBeforeMillis) {
    attempt.room.release();
    failed.incrementAndGet();

    KindQueues kind = attempt.slot.kind();
    boolean wasDown = kind.isDown();
    kind.onFailure(attempt.startedAtNanos, ranAtNanos);
    if (kind.isDown() && !wasDown) {
      LOG.warn(
          "The destination {} is not answering ({}); calls wait: {}",
          destination.name(),
          reason,
          kindOf(attempt.call));
    }
    Trouble trouble =
        Trouble.of(attempt.call.entry())
            .after(reason, 0)
            .afterAttempt(mayHaveActed, notBeforeMillis);
    if (notBeforeMillis == 0) {
      retryLater(attempt.call, trouble);
    } else {
      tell(attempt.recipient, new Postponement(attempt.call, trouble, handoff));
    }
  }

  private void answerQuestions() {
    long readThroughNanos = ranAtNanos - transport.unreadNanos(destination);
    long transitNanos = transport.transitNanos(destination);
    var heard = new ArrayList<Question>();
    questions.removeIf(it ->
        (!it.wish.isRepeat() || ranAtNanos - it.askedAtNanos >= REPEAT_NANOS)
            && it.hear(readThroughNanos, transitNanos)
            && heard.add(it));
    if (heard.isEmpty()) {
      return;
    }
    var unfinished = new HashMap<Caller, List<UnfinishedAnswers.Attempt>>();
    for (UnderWay attempt : underWay) {
      if (attempt.room.isAnswering()) {
        unfinished
            .computeIfAbsent(attempt.recipient, _ -> new ArrayList<>())
            .add(new UnfinishedAnswers.Attempt(attempt.call, attempt.room::cutOff));
      }
    }
    for (Question it : heard) {
      tell(
          it.caller,
          it.wish.reply().of(it.unheardMillis, unfinished.getOrDefault(it.caller, List.of())));
    }
  }

  private void noticeStall() {
    ranAtNanos = clock.nanos();
    ranAtMillis = clock.wallMillis();
    StallDetector.Stall stall = stallDetector.beat();
    if (stall.number() != stallsSeen) {
      stallsSeen = stall.number();
      if (!underWay.isEmpty()) {
        // Each is logged, since no probe sees every stall. The outside check reads these lines.
        quietOnDoubtsUntilNanos = ranAtNanos;
        Instant until = Instant.ofEpochMilli(stall.untilMillis());
        logDoubt(Doubt.STALLED.words() + ", for " + stall.lastedMillis() + " ms until " + until);
      }
      underWay.stream().filter(it -> it.room.hasLeft()).forEach(it -> it.doubt(Doubt.STALLED));
    }
  }

  private void retryLater(PendingCall call, String reason, int expectedBytes) {
    retryLater(call, Trouble.of(call.entry()).after(reason, expectedBytes));
  }

  private void retryLater(PendingCall call, Trouble trouble) {
    tell(call.caller(), (SystemEvent) _ -> call.caller().consumer().retryLater(call, trouble));
  }

  private void tell(Caller caller, Event event) {
    if (caller.keep(event)) {
      withNews.add(caller);
    }
  }

  /** A doubt's row ends with its call, so its cause shows nowhere else afterwards. */
  private void logDoubt(String reason) {
    if (ranAtNanos - quietOnDoubtsUntilNanos >= 0) {
      quietOnDoubtsUntilNanos = ranAtNanos + LOG_INTERVAL_NANOS;
      LOG.info(
          "A call to {} is in doubt, so its timers wait for its answer: {}",
          destination.name(),
          reason);
    }
  }

  private boolean mayLog() {
    boolean due = clock.nanos() - quietUntilNanos >= 0;
    if (due) {
      quietUntilNanos = clock.nanos() + LOG_INTERVAL_NANOS;
    }
    return due;
  }

  private static String kindOf(PendingCall call) {
    return call.caller().address().type() + "/" + call.caller().name().kind();
  }
}
