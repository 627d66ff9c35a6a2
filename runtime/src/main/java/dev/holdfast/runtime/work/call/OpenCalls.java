package dev.holdfast.runtime.work.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.json.OwnJson;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.queue.CallId;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.OpenItem;
import dev.holdfast.runtime.queue.Schedule;
import java.time.Instant;

/** Describes an object's calls of one kind for an operator. */
public final class OpenCalls {
  private OpenCalls() {}

  /** Takes a row of {@link Lane.Table#ASIDE} or {@link Lane.Table#READY}. */
  public static OpenItem describe(Lane lane, Index.Row row) {
    StoredCall call = StoredCall.decode(row.value());
    Schedule.Entry retry = new Schedule(lane).find(row.key());
    var id =
        new CallId(
            LaneName.parse(lane.name()).destination(),
            call.series(),
            ItemNumber.read(new Decoder(row.key().bytes())));
    String failure = Trouble.of(retry).lastFailure();
    return new OpenItem(
        id.toString(),
        retry == null ? "open" : retry.isParked() ? "answer parked" : "failing",
        call.madeAtMillis() == 0 ? null : Instant.ofEpochMilli(call.madeAtMillis()),
        retry == null ? 0 : retry.failures(),
        call.briefPath()
            + " under the key "
            + call.idempotencyKey()
            + (failure.isEmpty() ? "" : ": " + failure),
        OpenItem.contentOf(
            call.content().body(),
            body -> call.head() == null ? OwnJson.treeOf(body) : new String(body, UTF_8)));
  }
}
