package dev.holdfast.bench.provider;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.wire.Body;
import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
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
    /** Returns false if the caller has gone. */
    boolean write(int stream, Verdict verdict);

    void flush();

    /** Returns a time for which the call that is being served has been in this host. */
    long waitedMicros();
  }

  /** An attempt at a charge, by the run's clock. */
  private record Arrival(int show, long version, long micros) {}

  private record Pending(
      long dueMicros, Counter counter, int stream, Verdict verdict, @Nullable Arrival charge) {}

  private record Ended(Arrival charge, int status) {}

  private final Setup setup;
  private final Loop loop;
  private final ProviderSettings settings;
  private final FirstAttempts firstAttempts;
  private final @Nullable Referral referral;
  private final SplittableRandom random = new SplittableRandom();
  private final Runnable answerDue = Fatal.guard(this::answerDue);
  private final long originNanos = System.nanoTime();

  /** What callers keep under way bounds it. */
  private final PriorityQueue<Pending> pending =
      new PriorityQueue<>(Comparator.comparingLong(Pending::dueMicros));

  private long wakeMicros = Long.MAX_VALUE;

  Till(
      Setup setup,
      Loop loop,
      ProviderSettings settings,
      FirstAttempts firstAttempts,
      @Nullable Referral referral) {
    this.setup = setup;
    this.loop = loop;
    this.settings = settings;
    this.firstAttempts = firstAttempts;
    this.referral = referral;
  }

  void serve(
      Counter counter, int stream, String path, @Nullable CharSequence key, BodyBuffer buffer) {
    var body = buffer.parse();
    int show = setup.names().parse(body.show);
    if (referral != null && key != null && show == ShowNames.STRANGER) {
      Consumer<Verdict> answer =
          verdict -> {
            counter.write(stream, verdict);
            counter.flush();
          };
      var _ =
          referral
              .ask(path, key.toString(), buffer.toString())
              .thenAcceptAsync(answer, loop.thread());
      return;
    }
    boolean refund = path.endsWith("/refunds");
    var verdict = refund ? Verdict.REFUNDED : Verdict.APPROVED;
    long delayMicros = settings.drawDelayMicros(random);
    Arrival charge = null;
    if (key == null
        || body.show == null
        || body.hold == null
        || !(refund || path.endsWith("/charges"))) {
      loop.recorder()
          .findings()
          .wrong(
              Check.MALFORMED, "the provider got " + path + " with key " + key + " and " + buffer);
    } else if (show == ShowNames.STRANGER) {
      // It is left over from an earlier run on the same cluster, and is answered but not noted.
    } else if (refund) {
      noteRefund(show, body, key);
    } else {
      long buyer = Buyer.parse(show, body.buyer);
      noteCharge(show, buyer, body, key, counter);
      if (!Buyer.isPreloaded(buyer))
        charge = new Arrival(show, body.version, setup.clock().micros());
      if (Buyer.isDeclined(buyer)) verdict = Verdict.DECLINED;
      else if (Buyer.abandons(buyer))
        delayMicros = Math.max(delayMicros, untilAbandoned(show, buyer));
    }
    if (random.nextDouble() < settings.failures()) verdict = Verdict.FAILED;
    long dueMicros = micros() + delayMicros;
    pending.add(new Pending(dueMicros, counter, stream, verdict, charge));
    wakeBy(dueMicros);
  }

  private void noteRefund(int show, Body body, CharSequence key) {
    loop.recorder().note(show, new Fact.Refund(body.version, Hashes.of(body.hold), Hashes.of(key)));
    loop.recorder().note(show, new Fact.Moment(body.version, 0, setup.clock().micros()));
  }

  private void noteCharge(int show, long buyer, Body body, CharSequence key, Counter counter) {
    var recorder = loop.recorder();
    recorder.note(
        show,
        new Fact.Charge(body.version, buyer, body.seats, Hashes.of(body.hold), Hashes.of(key)));
    if (buyer != Buyer.STRANGER
        && !Buyer.isPreloaded(buyer)
        && firstAttempts.isFirst(show, body.version)) {
      long now = setup.clock().micros();
      recorder
          .findings()
          .timeline()
          .record(Traffic.of(show), Measure.CHARGE_LAG, Buyer.dueMicros(buyer), now);
      if (now - Buyer.dueMicros(buyer) > setup.plan().holdMillis(show) * 1000L) {
        noteCame(show, body, counter.waitedMicros());
      }
    }
  }

  /** Notes when a charge came that an outage is about to throw away unread. */
  void noteUnread(Channel connection) {
    var body = Kernel.takeCharge(connection).map(BodyBuffer::parse).orElse(null);
    int show = body == null ? ShowNames.STRANGER : setup.names().parse(body.show);
    if (body != null && show != ShowNames.STRANGER) {
      noteCame(show, body, Kernel.quietMicros(connection));
    }
  }

  /** The clock is read after the kernel's count, so that no stall dates a charge too early. */
  private void noteCame(int show, Body charge, long agoMicros) {
    long cameMicros = setup.clock().micros() - agoMicros;
    loop.recorder().note(show, new Fact.LateCharge(charge.version, cameMicros));
  }

  /** By its buyer's due time, a hold that had waited in a backlog would be paid in time. */
  private long untilAbandoned(int show, long buyer) {
    long now = setup.clock().micros();
    long expiry =
        firstAttempts.cameMicros(show, buyer, now) + setup.plan().holdMillis(show) * 1000L;
    return expiry + ProviderSettings.ABANDONED_GRACE_MICROS - now;
  }

  private void wakeBy(long dueMicros) {
    if (dueMicros >= wakeMicros - TICK_MICROS) return;
    wakeMicros = dueMicros;
    loop.thread().schedule(answerDue, dueMicros - micros(), TimeUnit.MICROSECONDS);
  }

  private void answerDue() {
    long now = micros();
    if (now < wakeMicros) return; // An earlier wake-up took this one's place.
    var written = new HashSet<Counter>();
    var ended = new ArrayList<Ended>();
    while (!pending.isEmpty() && pending.element().dueMicros() <= now) {
      var answer = pending.remove();
      boolean open = answer.counter().write(answer.stream(), answer.verdict());
      var charge = answer.charge();
      if (charge != null) ended.add(new Ended(charge, open ? answer.verdict().status() : 0));
      written.add(answer.counter());
    }
    written.forEach(Counter::flush);
    noteAttempts(ended);
    wakeMicros = Long.MAX_VALUE;
    if (!pending.isEmpty()) wakeBy(Math.max(pending.element().dueMicros(), now + TICK_MICROS));
  }

  /** The time is read after the flush, so that no 200 is taken for earlier than it was. */
  private void noteAttempts(List<Ended> attempts) {
    long now = setup.clock().micros();
    for (var attempt : attempts) {
      var charge = attempt.charge();
      loop.recorder()
          .note(
              charge.show(),
              new Fact.Attempt(charge.version(), charge.micros(), now, attempt.status()));
    }
  }

  /** Notes a broken connection, for the audit of the hot show's late holds. */
  void noteMishap(LongFunction<Fact.Mishap> atMicros) {
    if (setup.plan().hot().rate() > 0) {
      loop.recorder().note(Plan.HOT_SHOW, atMicros.apply(setup.clock().micros()));
    }
  }

  /** The run's clock will not do here, since it is set back when the load begins. */
  private long micros() {
    return (System.nanoTime() - originNanos) / 1000;
  }
}
