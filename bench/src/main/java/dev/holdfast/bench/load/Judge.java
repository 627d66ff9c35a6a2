package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.record.Check;
import dev.holdfast.bench.record.Digests;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.Body;
import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.HoldState;
import dev.holdfast.bench.wire.SeatMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Checks one lane's final answers for all that can be seen at once: the status, the fields, and
 * that no answer is from before one that the lane had already seen. The rest is noted for the
 * audit.
 */
final class Judge {
  /** One {@link Fact.Moment} in so long is enough to time expiries. */
  private static final long MOMENT_GAP_MICROS = 1000;

  /** Hears what a crowd needs in order to ask its next questions. */
  interface Listener {
    default void granted(int show, Request.Grant grant) {}

    /** {@code lastHeldAt} is 0 for an empty page. */
    default void paged(Request.ReadPage page, long lastHeldAt, long version) {}
  }

  private final Setup setup;
  private final Recorder recorder;
  private final Listener listener;
  private final AtomicLongArray newestVersions;
  private long nextMomentMicros;

  /** Lanes that share {@code newestVersions} are held to what any of them has seen. */
  Judge(Setup setup, AtomicLongArray newestVersions, Recorder recorder, Listener listener) {
    this.setup = setup;
    this.recorder = recorder;
    this.listener = listener;
    this.newestVersions = newestVersions;
  }

  Call begin(Request request, long dueMicros, boolean timed) {
    if (request instanceof Request.Release release) {
      recorder.note(request.show(), new Fact.ReleaseSent(release.grant().heldAt()));
    }
    return new Call(request, dueMicros, timed, newestVersions.get(request.object()));
  }

  /** Returns what kind of answer it was. */
  Measure answered(Call call, int status, BodyBuffer buffer) {
    var request = call.request;
    var body = buffer.parse();
    boolean isHold = request instanceof Request.Hold;
    boolean granted = isHold && status == 201;
    // An account has no version, but its list only grows.
    long version = body.tickets == null ? body.version : body.tickets.size();
    if (!accept(call, status, body)) {
      recorder
          .findings()
          .wrong(Check.MALFORMED, request + " was answered " + status + " " + buffer);
    } else if (version < call.versionBefore + (granted ? 1 : 0)) {
      recorder
          .findings()
          .wrong(
              Check.STALE_ANSWER,
              request + " was sent after version " + call.versionBefore + " but got " + buffer);
    } else {
      if (version > newestVersions.get(request.object()))
        newestVersions.accumulateAndGet(request.object(), version, Math::max);
      noteMoment(call, body.version);
    }
    if (call.twin != null)
      compare(call, call.twin, status + " " + body.hold + " at version " + body.version);
    if (call.echo) return Measure.SERVED;
    if (granted) return Measure.GRANTED;
    return isHold && status == 409 ? Measure.TAKEN : Measure.SERVED;
  }

  void gaveUp(Call call) {
    if (call.attempts > 0 && call.request instanceof Request.Hold hold) {
      recorder.note(hold.show(), new Fact.Unanswered(hold.buyer()));
    }
  }

  private boolean accept(Call call, int status, Body body) {
    int show = call.request.show();
    return switch (call.request) {
      case Request.Create _ ->
          status == 201 ? body.version == 0 : status == 200 && call.attempts > 1;
      case Request.Hold hold -> acceptHold(hold, status, body, call.echo);
      case Request.Release release ->
          status == 200 && acceptRecord(show, release.grant(), body, true);
      case Request.ReadHold read -> status == 200 && acceptRecord(show, read.grant(), body, false);
      case Request.ReadSeat read -> {
        int state = SeatMap.parseState(body.state);
        yield status == 200
            && note(
                show, new Fact.SeatRead(body.version, read.seat(), state, Hashes.of(body.hold)));
      }
      case Request.ReadCounts read ->
          status == 200
              && body.seats == read.seats()
              && note(show, new Fact.CountsRead(body.version, body.free, body.held, body.sold));
      case Request.ReadPage read -> status == 200 && acceptPage(read, body);
      case Request.ReadAccount read ->
          status == 200 && acceptTickets(read, body, call.firstSentMicros);
    };
  }

  private boolean acceptHold(Request.Hold request, int status, Body body, boolean echo) {
    if (status == 409 && "seat_taken".equals(body.code)) {
      return note(request.show(), new Fact.Taken(body.version, request.seats()));
    }
    if (status != 201 || body.hold == null || body.seats != request.seats()) return false;
    if (!echo) {
      listener.granted(
          request.show(), new Request.Grant(body.hold, request.buyer(), body.seats, body.version));
    }
    return note(
        request.show(),
        new Fact.Granted(body.version, request.buyer(), body.seats, Hashes.of(body.hold)));
  }

  private boolean acceptRecord(int show, Request.Grant grant, Body body, boolean mustHaveEnded) {
    var state = HoldState.parse(body.state);
    return state != null
        && (state.hasEnded() || !mustHaveEnded)
        && grant.hold().equals(body.hold)
        && grant.buyer() == Buyer.parse(show, body.buyer)
        && grant.seats() == body.seats
        && grant.heldAt() == body.heldAt
        && note(
            show,
            new Fact.HoldRead(
                body.version, body.heldAt, body.paidAt, body.endedAt, state.ordinal()));
  }

  private boolean acceptPage(Request.ReadPage read, Body body) {
    if (body.holds == null || body.holds.size() > read.limit()) return false;
    long digest = 0;
    for (var hold : body.holds) {
      var state = HoldState.parse(hold.state);
      if (state == null || hold.version != body.version) return false;
      long buyer = Buyer.parse(read.show(), hold.buyer);
      digest =
          Digests.withHold(
              digest,
              Hashes.of(hold.hold),
              buyer,
              hold.seats,
              state,
              hold.heldAt,
              hold.paidAt,
              hold.endedAt);
    }
    listener.paged(read, body.holds.isEmpty() ? 0 : body.holds.getLast().heldAt, body.version);
    return note(
        read.show(), new Fact.PageRead(body.version, read.after(), body.holds.size(), digest));
  }

  private boolean acceptTickets(Request.ReadAccount read, Body body, long sentMicros) {
    if (body.tickets == null) return false;
    long digest = 0;
    for (var ticket : body.tickets) {
      digest =
          Digests.withTicket(
              digest, setup.names().parse(ticket.show), Hashes.of(ticket.hold), ticket.paidAt);
    }
    return note(
        read.show(), new Fact.AccountRead(read.account(), body.tickets.size(), digest, sentMicros));
  }

  private void compare(Call call, Call twin, String answer) {
    call.answer = answer;
    if (twin.answer == null) return;
    recorder.findings().count("double clicks compared", 1);
    if (!twin.answer.equals(answer)) {
      recorder
          .findings()
          .wrong(Check.DOUBLE_CLICK, call.request + " got both " + twin.answer + " and " + answer);
    }
  }

  private void noteMoment(Call call, long version) {
    if (call.twin != null) return; // The twin may have fixed the answer before this half was sent.
    if (!call.timed || version < 0 || Traffic.of(call.request.show()) != Traffic.HOT) return;
    long now = setup.clock().micros();
    if (now < nextMomentMicros) return;
    nextMomentMicros = now + MOMENT_GAP_MICROS;
    recorder.note(call.request.show(), new Fact.Moment(version, call.firstSentMicros, now));
  }

  /** Accepts an answer for now, and leaves the last word to the audit. */
  private boolean note(int show, Fact fact) {
    recorder.note(show, fact);
    return true;
  }
}
