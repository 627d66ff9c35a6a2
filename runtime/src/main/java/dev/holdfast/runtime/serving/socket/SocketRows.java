package dev.holdfast.runtime.serving.socket;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an object stores of its sockets, within a turn. Stored data depends on these bytes. */
record SocketRows(ObjectState state) {
  /**
   * The first format with {@link Session#silentSeconds}, {@link Session#entry} and {@link
   * #REMAINS}.
   */
  static final int BEQUEST_FORMAT = 7;

  /** By this a new owner finds an object that has sessions, but was deleted and so has no timer. */
  private static final Key REMAINS = Layout.ATTENTION.tag('s');

  private static final Key SUMMARY = Layout.SOCKETS.tag(0);
  private static final Key SESSIONS = Layout.SOCKETS.tag(1);
  private static final Key SOCKETS = Layout.SOCKETS.tag(2);
  private static final Key DELIVERIES = Layout.SOCKETS.tag(3);
  private static final byte[] PRESENT = {1};
  private static final int PAGE_ROWS = 64;

  /**
   * One row, which outlives the object's deletion so that no number is used twice.
   *
   * @param family the name of the timers that report closes, and sweep
   * @param trimmed the stored deliveries are those after this number, up to {@code last}. The two
   *     are equal while the object has no timer to sweep it, so that the next delivery sets one.
   *     Earlier deliveries may then still be kept for sessions that have ended.
   */
  record Summary(String family, int sessions, long trimmed, long last) {
    static final Summary NONE = new Summary("", 0, 0, 0);
  }

  /**
   * A session that has had a turn which wrote.
   *
   * @param timeline the object's when it was born. In another, inputs that it took may be lost. A
   *     session that has been given up has none.
   * @param handled the last of its inputs whose turn wrote
   * @param hasEnded whether it takes no more inputs. One that a deletion has ended keeps its
   *     timeline, and is still owed all that was sent until then.
   * @param silentSeconds how much of its {@link Silence} a new owner inherits
   * @param entry null if it was born in format 6
   */
  record Session(
      long id,
      long birth,
      String timeline,
      long handled,
      boolean hasEnded,
      int silentSeconds,
      @Nullable EntryRun entry) {
    private static final String NO_TIMELINE = "none";

    Session handling(long input) {
      return new Session(id, birth, timeline, input, hasEnded, 0, entry);
    }

    Session ended() {
      return new Session(id, birth, timeline, handled, true, silentSeconds, entry);
    }

    Session givenUp() {
      return new Session(id, birth, NO_TIMELINE, handled, true, 0, entry);
    }

    boolean isOwedDeliveriesIn(String presentTimeline) {
      return timeline.equals(presentTimeline);
    }

    boolean isLiveIn(String presentTimeline) {
      return !hasEnded && isOwedDeliveriesIn(presentTimeline);
    }

    private static Session decode(long id, byte[] row) {
      var in = new Decoder(row);
      return new Session(
          id,
          in.number(),
          in.text(),
          in.number(),
          in.flag(),
          in.hasMore() ? in.count() : 0,
          in.hasMore() ? EntryRun.read(in) : null);
    }
  }

  Summary summary() {
    byte[] row = state.get(SUMMARY);
    if (row == null) {
      return Summary.NONE;
    }
    var in = new Decoder(row);
    return new Summary(in.text(), in.count(), in.number(), in.number());
  }

  void put(Summary it) {
    var out = new Encoder().text(it.family).number(it.sessions);
    state.write(SUMMARY, out.number(it.trimmed).number(it.last).toBytes());
  }

  @Nullable Session session(long id) {
    byte[] row = state.get(SESSIONS.number(id));
    return row == null ? null : Session.decode(id, row);
  }

  /** There are a few for each node. */
  List<Session> sessions() {
    return state.scan(SESSIONS, SESSIONS.end(), Math.max(1, summary().sessions)).list().stream()
        .map(row -> Session.decode(Key.readNumber(row.getKey().after(SESSIONS)), row.getValue()))
        .toList();
  }

  /** Returns an object's stored sessions, without loading it. It may block. */
  static List<Session> sessionsIn(ShardStore store, ObjectAddress object) {
    Key prefix = Layout.qualify(object, SESSIONS);
    var all = new ArrayList<Session>();
    forEachRow(
        store,
        prefix,
        (key, row) -> all.add(Session.decode(Key.readNumber(key.after(prefix)), row)));
    return all;
  }

  /** Visits the objects whose sessions a deletion has ended, and left behind. It may block. */
  static void forEachWithRemains(ShardStore store, Consumer<ObjectAddress> visitor) {
    forEachRow(
        store,
        Layout.ATTENTION,
        (key, _) -> {
          if (Layout.unqualify(key).equals(REMAINS)) {
            visitor.accept(Layout.objectOf(key));
          }
        });
  }

  void setHasRemains(boolean has) {
    if (has != (state.get(REMAINS) != null)) {
      state.write(REMAINS, has ? PRESENT : null);
    }
  }

  void put(Session it) {
    var out = new Encoder().number(it.birth).text(it.timeline).number(it.handled).flag(it.hasEnded);
    if (it.entry != null) {
      out = it.entry.write(out.number(it.silentSeconds));
    } else if (it.silentSeconds != 0) {
      out = out.number(it.silentSeconds);
    }
    state.write(SESSIONS.number(it.id), out.toBytes());
  }

  /** Writes only if that is news. */
  void noteSilence(Session it, int seconds) {
    if (seconds != it.silentSeconds) {
      put(new Session(it.id, it.birth, it.timeline, it.handled, it.hasEnded, seconds, it.entry));
    }
  }

  void remove(Session session) {
    state.write(SESSIONS.number(session.id), null);
  }

  boolean isOpen(SocketId socket) {
    return state.get(keyOf(socket)) != null;
  }

  void setOpen(SocketId socket, boolean isOpen) {
    state.write(keyOf(socket), isOpen ? PRESENT : null);
  }

  List<SocketId> socketsOf(long session, int limit) {
    Key prefix = SOCKETS.number(session);
    return state.scan(prefix, prefix.end(), limit).list().stream()
        .map(row -> new SocketId(session, Key.readNumber(row.getKey().after(prefix))))
        .toList();
  }

  void put(Delivery delivery) {
    byte[] row = delivery.write(new Encoder(delivery.weightBytes())).toBytes();
    state.write(DELIVERIES.number(delivery.number()), row);
  }

  /** Returns a page of the stored deliveries, which is empty if none follows that number. */
  List<Delivery> deliveriesAfter(long number, int limit) {
    return state.scan(DELIVERIES.number(number + 1), DELIVERIES.end(), limit).list().stream()
        .map(row -> Delivery.read(new Decoder(row.getValue())))
        .toList();
  }

  /** Returns the number of the last delivery that is gone, whatever the summary says. */
  long lastRemovedDelivery() {
    List<Delivery> first = deliveriesAfter(0, 1);
    return first.isEmpty() ? summary().last : first.getFirst().number() - 1;
  }

  void removeDelivery(long number) {
    state.write(DELIVERIES.number(number), null);
  }

  void removeAllDeliveries() {
    state.deleteAll(DELIVERIES);
  }

  /** Ends every session, and forgets its sockets. S2: what the sessions are owed stays. */
  void endAll() {
    Summary summary = summary();
    if (summary.sessions > 0) {
      sessions().forEach(session -> put(session.ended()));
      state.deleteAll(SOCKETS);
    } else if (summary.trimmed < summary.last) {
      removeAllDeliveries();
    }
    if (summary.trimmed < summary.last) {
      put(new Summary(summary.family, summary.sessions, summary.last, summary.last));
    }
  }

  private static void forEachRow(ShardStore store, Key prefix, BiConsumer<Key, byte[]> visitor) {
    Key from = prefix;
    Rows page;
    do {
      page = store.scan(from, prefix.end(), PAGE_ROWS);
      page.list().forEach(row -> visitor.accept(row.getKey(), row.getValue()));
      from = page.reached(prefix.end());
    } while (page.isFull());
  }

  private static Key keyOf(SocketId socket) {
    return SOCKETS.number(socket.session()).number(socket.number());
  }
}
