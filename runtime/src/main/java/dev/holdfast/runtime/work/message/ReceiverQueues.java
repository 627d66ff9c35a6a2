package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Outbox;
import dev.holdfast.runtime.queue.Schedule;
import dev.holdfast.runtime.routing.Envelope;
import dev.holdfast.runtime.state.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one sender has set aside, in a queue for each receiver that is failing or
 * behind. Each queue has an entry in the schedule, whose detail is a number that none of its
 * messages is below, so that reading steps over few tombstones.
 */
final class ReceiverQueues {
  /** A receiver that is only behind goes before failing ones, unless they have waited this long. */
  private static final long HEAD_START_MILLIS = 10_000;

  private final Turn turn;
  private final Outbox<Outgoing> outbox;
  private final Schedule schedule;
  private final Index rows;

  /** The first messages of a queue, and whether it may have more. */
  record Page(List<Envelope> messages, boolean hasMore) {}

  ReceiverQueues(Turn turn, Lane lane, Outbox<Outgoing> outbox) {
    this.turn = turn;
    this.outbox = outbox;
    schedule = outbox.schedule();
    rows = lane.table(Lane.Table.ASIDE);
  }

  static ObjectAddress receiverOf(Schedule.Entry queue) {
    return ObjectAddress.read(new Decoder(queue.name().bytes()));
  }

  boolean has(ObjectAddress receiver) {
    return find(receiver) != null;
  }

  /** Moves a ready message to its receiver's queue, which is not due while that has a flight. */
  void add(Envelope message, boolean hasFlight) {
    Key name = Index.START.address(message.receiver());
    outbox.setAside(message.number(), name, Outgoing.encode(message));
    Schedule.Entry old = schedule.find(name);
    Key floor = message.number().toKey();
    if (old == null || floor.isBelow(new Key(old.detail()))) {
      Schedule.Entry entry = entryFor(name, old == null ? 0 : old.failures(), floor.bytes());
      schedule.replace(old, entry);
      if (hasFlight) {
        schedule.take(entry);
      }
    }
  }

  /** Reads up to {@code limit} of a queue's oldest messages. */
  Page read(Schedule.Entry queue, int limit) {
    return pageOf(queue.name(), scan(queue, limit), limit);
  }

  /** As {@link #read}, for the messages behind one of a given number. */
  Page readAfter(ObjectAddress receiver, ItemNumber number, int limit) {
    Key name = Index.START.address(receiver);
    return pageOf(name, rows.scan(name.then(number.next().toKey()), name.end(), limit), limit);
  }

  private Page pageOf(Key name, List<Index.Row> found, int limit) {
    var messages = new ArrayList<Envelope>(found.size());
    for (Index.Row row : found) {
      ItemNumber number = ItemNumber.read(row.key().after(name));
      messages.add(Outgoing.decode(turn.address(), number, row.value()));
    }
    // A scan also ends early if its rows are large.
    boolean hasMore =
        found.size() == limit
            || (!found.isEmpty()
                && !rows.scan(found.getLast().key().successor(), name.end(), 1).isEmpty());
    return new Page(messages, hasMore);
  }

  /** Has a receiver's queue come due again after its flight, or ends the queue if it is empty. */
  void onLanded(ObjectAddress receiver, Flight flight) {
    Schedule.Entry queue = find(receiver);
    if (queue == null) {
      return;
    }
    List<Index.Row> first = scan(queue, 1);
    if (first.isEmpty()) {
      schedule.remove(queue);
    } else {
      // A receiver that took some is only behind, and would idle through a back-off.
      int failures = flight.hasSuccess() ? 0 : queue.failures() + 1;
      byte[] floor = first.getFirst().key().bytesAfter(queue.name());
      schedule.replace(queue, entryFor(queue.name(), failures, floor));
    }
  }

  private Schedule.@Nullable Entry find(ObjectAddress receiver) {
    return schedule.isEmpty() ? null : schedule.find(Index.START.address(receiver));
  }

  private List<Index.Row> scan(Schedule.Entry queue, int limit) {
    return rows.scan(queue.name().raw(queue.detail()), queue.name().end(), limit);
  }

  private Schedule.Entry entryFor(Key name, int failures, byte[] floor) {
    long dueMillis = outbox.backoff().dueAfter(failures, turn.wallMillis());
    long headStartMillis = failures == 0 ? Math.min(dueMillis, HEAD_START_MILLIS) : 0;
    return new Schedule.Entry(name, dueMillis - headStartMillis, failures, floor);
  }
}
