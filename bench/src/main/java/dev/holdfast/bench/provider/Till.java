package dev.holdfast.bench.provider;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's part of the provider: it notes each call, and has it answered when its time comes.
 */
final class Till {
  /** Answers that fall due within this time go out together. */
  private static final long TICK_MICROS = 250;

  /** What the provider can say. */
  enum Verdict {
    APPROVED,
    DECLINED,
    REFUNDED,
    FAILED;

    private final String json = "{\"status\":\"" + name().toLowerCase(Locale.ROOT) + "\"}";

    String json() {
      return json;
    }

    int status() {
      return this == FAILED ? 500 : 200;
    }
  }

  /** A connection, in either protocol. */
  interface Counter {
    void write(int stream, Verdict verdict);

    void flush();
  }

  private record Pending(long dueNanos, Counter counter, int stream, Verdict verdict) {}

  private final Setup setup;
  private final Loop loop;
  private final long delayNanos;
  private final @Nullable Referral referral;
  private final Runnable answerDue = Fatal.guard(this::answerDue);

  /** In order of time, since the delay is fixed; and bounded by what callers keep under way. */
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();

  Till(Setup setup, Loop loop, long delayMicros, @Nullable Referral referral) {
    this.referral = referral;
    this.setup = setup;
    this.loop = loop;
    this.delayNanos = delayMicros * 1000;
  }

  void serve(
      Counter counter, int stream, String path, @Nullable CharSequence key, BodyBuffer body) {
    if (referral != null && key != null && setup.names().parse(body.parse().show) < 0) {
      Consumer<Verdict> answer =
          verdict -> {
            counter.write(stream, verdict);
            counter.flush();
          };
      var _ =
          referral
              .ask(path, key.toString(), body.toString())
              .thenAcceptAsync(answer, loop.thread());
      return;
    }
    var verdict = note(path, key, body);
    pending.add(new Pending(System.nanoTime() + delayNanos, counter, stream, verdict));
    if (pending.size() == 1) loop.thread().schedule(answerDue, delayNanos, TimeUnit.NANOSECONDS);
  }

  private Verdict note(String path, @Nullable CharSequence key, BodyBuffer buffer) {
    var recorder = loop.recorder();
    var body = buffer.parse();
    boolean refund = path.endsWith("/refunds");
    var otherwise = refund ? Verdict.REFUNDED : Verdict.APPROVED;
    if (key == null
        || body.show == null
        || body.hold == null
        || !(refund || path.endsWith("/charges"))) {
      recorder.findings().wrong("the provider got " + path + " with key " + key + " and " + buffer);
      return otherwise;
    }
    int show = setup.names().parse(body.show);
    if (show < 0) return otherwise; // Left over from an earlier run on the same cluster.
    if (refund) {
      recorder.note(show, new Fact.Refund(body.version, Hashes.of(body.hold), Hashes.of(key)));
      return otherwise;
    }
    long buyer = Buyer.parse(show, body.buyer);
    recorder.note(
        show,
        new Fact.Charge(body.version, buyer, body.seats, Hashes.of(body.hold), Hashes.of(key)));
    if (buyer != Buyer.STRANGER && !Buyer.isPreloaded(buyer)) {
      long now = setup.clock().micros();
      recorder
          .findings()
          .timeline()
          .record(Traffic.of(show), Measure.CHARGE_LAG, Buyer.dueMicros(buyer), now);
    }
    return Buyer.isDeclined(buyer) ? Verdict.DECLINED : Verdict.APPROVED;
  }

  private void answerDue() {
    long now = System.nanoTime();
    while (!pending.isEmpty() && pending.element().dueNanos() - now <= 0) {
      var answer = pending.remove();
      answer.counter().write(answer.stream(), answer.verdict());
      var next = pending.peek();
      if (next == null || next.counter() != answer.counter() || next.dueNanos() - now > 0) {
        answer.counter().flush();
      }
    }
    if (pending.isEmpty()) return;
    long wait = Math.max(pending.element().dueNanos() - now, TICK_MICROS * 1000);
    loop.thread().schedule(answerDue, wait, TimeUnit.NANOSECONDS);
  }
}
