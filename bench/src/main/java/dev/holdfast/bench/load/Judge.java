package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.Measure;
import dev.holdfast.bench.record.Recorder;
import dev.holdfast.bench.wire.Body;
import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.HoldState;
import dev.holdfast.bench.wire.SeatMap;
import java.util.function.Consumer;

/**
 * Checks one lane's final answers for all that can be seen at once: the status, the fields, and
 * that no answer is from before one that the lane had already seen. The rest is noted for the
 * audit.
 */
final class Judge {
  private final Recorder recorder;
  private final Consumer<Request.Grant> onGrant;
  private final long[] newestVersions;

  Judge(int shows, Recorder recorder, Consumer<Request.Grant> onGrant) {
    this.recorder = recorder;
    this.onGrant = onGrant;
    this.newestVersions = new long[shows];
  }

  Call begin(Request request, long dueMicros, boolean timed) {
    if (request instanceof Request.Release release) {
      recorder.note(request.show(), new Fact.ReleaseSent(release.grant().heldAt()));
    }
    return new Call(request, dueMicros, timed, newestVersions[request.show()]);
  }

  /** Returns what kind of answer it was. */
  Measure answered(Call call, int status, BodyBuffer buffer) {
    var request = call.request;
    var body = buffer.parse();
    boolean isHold = request instanceof Request.Hold;
    boolean granted = isHold && status == 201;
    if (!accept(call, status, body)) {
      recorder.findings().wrong(request + " was answered " + status + " " + buffer);
    } else if (body.version < call.versionBefore + (granted ? 1 : 0)) {
      recorder
          .findings()
          .wrong(request + " was sent after version " + call.versionBefore + " but got " + buffer);
    } else {
      newestVersions[request.show()] = Math.max(newestVersions[request.show()], body.version);
    }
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
      case Request.Hold hold -> acceptHold(hold, status, body);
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
    };
  }

  private boolean acceptHold(Request.Hold request, int status, Body body) {
    if (status == 409 && "seat_taken".equals(body.code)) {
      return note(request.show(), new Fact.Taken(body.version, request.seats()));
    }
    if (status != 201 || body.hold == null || body.seats != request.seats()) return false;
    onGrant.accept(new Request.Grant(body.hold, request.buyer(), body.seats, body.version));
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

  /** Accepts an answer for now, and leaves the last word to the audit. */
  private boolean note(int show, Fact fact) {
    recorder.note(show, fact);
    return true;
  }
}
