package dev.holdfast.runtime.queue;

import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Sink;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A lane's numbered items, from the turn that adds each until the turn that removes it. An item is
 * <em>ready</em>, or else <em>set aside</em> until an entry of the {@link Schedule} brings it back,
 * so one that keeps failing holds up no other. Either kind may be <em>handed over</em> through the
 * gate, within the send budget. The activation keeps those, so that an outcome reads nothing.
 *
 * <p>All of it is part of the turn, and is undone with it.
 */
public final class Outbox<T extends Outbox.Item> {
  /** How many rows to read in one turn. */
  public static final int PAGE_ROWS = 128;

  /** Rows are read back only once there is room for a good few, and not after every outcome. */
  private static final int SLACK_PART = 8;

  private static final int SLACK_BYTES_MAX = 128 << 10;

  /** An unlisted row may be written twice in its turn, which must still fit into an entry. */
  private static final int UNLISTED_BYTES_MAX = 4 << 10;

  /** What is stored of an item. It never changes, and any thread may encode it. */
  public interface Row {
    /** Writes it, and returns {@code out}. */
    Encoder write(Encoder out);

    /** Returns the length of what {@link #write} does. */
    int encodedBytes();

    /** Returns what {@link #write} does. */
    default byte[] encode() {
      return write(new Encoder(encodedBytes())).toBytes();
    }
  }

  /** An item in memory. */
  public abstract static class Item {
    private final ItemNumber number;
    private final int weightBytes;
    private final boolean isAside;
    private final boolean isBacklog;
    private boolean isHandedOver;
    private boolean isUnlisted;

    // Where its outbox keeps it while it is handed over.
    HandedOver<?>.@Nullable Ring ring;
    int place;

    /** Makes an item that is not handed over. */
    protected Item(ItemNumber number, int weightBytes, boolean isAside, boolean isBacklog) {
      this.number = number;
      this.weightBytes = weightBytes;
      this.isAside = isAside;
      this.isBacklog = isBacklog;
    }

    /** Returns its number. */
    public final ItemNumber number() {
      return number;
    }

    /** Returns the memory that it takes while it is handed over. */
    public final int weightBytes() {
      return weightBytes;
    }

    /** Returns whether its row is among those that are set aside. */
    public final boolean isAside() {
      return isAside;
    }

    /** Returns whether it was read back, and new items may pass it. */
    public final boolean isBacklog() {
      return isBacklog;
    }

    /** For the object's worker: returns whether its outbox awaits the outcome of just this. */
    public final boolean isHandedOver() {
      return isHandedOver;
    }
  }

  private final ObjectQueues queues;
  private final QueueSet queueSet;
  private final ObjectQueues.Link link;
  private final Sink<T> sink;
  private final Index ready;
  private final Index aside;
  private final Schedule schedule;
  private final Backoff backoff;
  private final HandedOver<T> readyInHand = new HandedOver<>();
  private final Map<ItemNumber, T> asideInHand = new HashMap<>();

  private int readyBacklogInHand;

  /** What this turn has added, and may hand over itself. */
  private final List<T> added = new ArrayList<>();

  /** The row of the first of those, if it is unlisted and has yet to be handed over. */
  private @Nullable Row unlistedRow;

  @SuppressWarnings("UnnecessaryLambda") // A method reference would be made anew in each turn.
  private final Runnable forgetAllAdded =
      () -> {
        Scratch.empty(added);
        unlistedRow = null;
      };

  /** Opens the outbox of a lane. {@code sink} gets what is handed over, once the gate allows. */
  public Outbox(ObjectQueues queues, Lane lane, SendBudget sendBudget, Sink<T> sink) {
    this.queues = queues;
    this.sink = sink;
    queueSet = queues.queueSet();
    link = queues.linkTo(sendBudget);
    ready = lane.table(Lane.Table.READY);
    ready.takenBy(readyInHand);
    aside = lane.table(Lane.Table.ASIDE);
    schedule = new Schedule(lane);
    backoff = new Backoff(lane, queues.newRandom(), queues.turn().wallMillis());
  }

  /** Returns the lane's schedule. */
  public Schedule schedule() {
    return schedule;
  }

  /** Returns what times the schedule's entries. */
  public Backoff backoff() {
    return backoff;
  }

  /**
   * Adds a ready item, whose number is {@linkplain ObjectQueues#nextNumber new}, behind all others.
   */
  public void add(T item, Row row) {
    if (added.isEmpty() && ready.hasUntaken()) {
      ready.add(item.number().toKey(), row.encode());
    } else {
      addAhead(item, row);
    }
  }

  /** As {@link #add}, for an item that need not wait for older ones. */
  public void addAhead(T item, Row row) {
    if (added.isEmpty()) {
      queueSet.onUndo(forgetAllAdded);
    }
    added.add(item);
    int rowBytes = row.encodedBytes();
    if (added.size() > 1
        || ready.hasUntaken()
        || item.isBacklog()
        || rowBytes > UNLISTED_BYTES_MAX) {
      ready.add(item.number().toKey(), row.encode());
    } else {
      unlistedRow = row;
      ready.addUnlisted(queues.turn().state(), item.number(), row, rowBytes);
    }
  }

  /** Returns the row of a ready item that is not handed over, or null. */
  public byte @Nullable [] readyRow(ItemNumber number) {
    listAdded();
    return ready.get(number.toKey());
  }

  /** Keeps an item that this turn may have added, and is about to remove, from being sent. */
  public void forgetAdded(ItemNumber number) {
    added.removeIf(item -> item.number().equals(number));
  }

  /** Returns whether this turn has added anything that it may hand over itself. */
  public boolean hasAdded() {
    return !added.isEmpty();
  }

  /** Returns whether this is one of those items, which are in the order of their numbers. */
  boolean hasAdded(ItemNumber number) {
    int low = 0;
    for (int high = added.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (number.isAfter(added.get(middle).number())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < added.size() && added.get(low).number().equals(number);
  }

  /** Returns whether any ready item from before this turn has yet to be handed over. */
  public boolean hasOlderReady() {
    return ready.size() - readyInHand.size > added.size();
  }

  /**
   * As a turn ends: gives {@code sender} the items that it added, while they fit and it says that
   * it has sent them, and tells {@code onKept} of the rest.
   */
  public void sendAddedWhile(Predicate<T> sender, Consumer<T> onKept) {
    int next = 0;
    while (next < added.size() && hasRoomForNew() && sender.test(added.get(next))) {
      next++;
    }
    while (next < added.size()) {
      onKept.accept(added.get(next++));
    }
    listAdded();
    Scratch.empty(added);
  }

  /**
   * Gives {@code sender} some of the oldest ready items, for as long as there is room. It must hand
   * over, set aside or remove each, and may put none back.
   */
  public void sendReady(BiConsumer<ItemNumber, byte[]> sender) {
    sendReadyWhile(this::hasRoom, sender);
  }

  /** As {@link #sendReady}, by another measure of room. */
  public void sendReadyWhile(BooleanSupplier hasRoom, BiConsumer<ItemNumber, byte[]> sender) {
    ready.read(
        PAGE_ROWS,
        row -> {
          boolean fits = hasRoom.getAsBoolean();
          if (fits) {
            sender.accept(ItemNumber.read(new Decoder(row.key().bytes())), row.value());
          }
          return fits;
        });
  }

  /**
   * As {@link #sendReadyWhile}, for the items from one number through another. Returns the number
   * from which to go on, if any may be left.
   */
  public Optional<ItemNumber> sendReadyBetween(
      ItemNumber first,
      ItemNumber last,
      BooleanSupplier hasRoom,
      BiConsumer<ItemNumber, byte[]> sender) {
    ItemNumber number = last;
    for (Index.Row row : ready.scan(first.toKey(), last.next().toKey(), PAGE_ROWS)) {
      number = ItemNumber.read(new Decoder(row.key().bytes()));
      if (!hasRoom.getAsBoolean()) {
        return Optional.of(number);
      } else if (readyInHand.find(number) == null) {
        sender.accept(number, row.value());
      }
    }
    return number.equals(last) ? Optional.empty() : Optional.of(number.next());
  }

  /** Returns how many ready items have been read back, and are handed over. */
  public int readyBacklogInHand() {
    return readyBacklogInHand;
  }

  /** Returns whether any ready item has yet to be handed over. */
  public boolean hasReady() {
    return ready.hasUntaken();
  }

  /** Returns false only if every ready item below a number is handed over. */
  public boolean mayHaveReadyBefore(ItemNumber number) {
    return hasReady() && ready.cursor().isBelow(number.toKey());
  }

  /** Returns whether an entry of the schedule may be due. */
  public boolean hasDueRetry(long nowMillis) {
    return schedule.nextDueMillis() <= backoff.dueBy(nowMillis);
  }

  /** Returns a time before which there is nothing more to hand over. */
  public long dueMillis(long nowMillis) {
    return hasReady() ? nowMillis : backoff.toWallMillis(schedule.nextDueMillis(), nowMillis);
  }

  /** Returns whether the send budget has room for another item. */
  public boolean hasRoom() {
    return link.hasRoom(0);
  }

  /** Returns the same for an item that need not wait for the backlog. */
  private boolean hasRoomForNew() {
    return link.hasRoom(-link.share.backlogBytes());
  }

  /**
   * Returns whether a new item lacks room until another ends. An object that holds none may also
   * lack only its turn, which comes once it has an item that waits.
   */
  public boolean awaitsRoomForNew() {
    return link.share.heldBytes() == 0 ? !hasRoomInReserve() : !hasRoomForNew();
  }

  /** Returns whether the send budget has any room, within the object's share or not. */
  public boolean hasRoomInReserve() {
    return link.sendBudget.hasAnyRoom();
  }

  /** Returns whether the send budget has so much room that it is worth reading rows. */
  public boolean hasRoomForPage() {
    return link.hasRoom(slackOf(link.share.heldBytes()));
  }

  /**
   * Returns whether there is room for more of the backlog, or for a page of it. It has a share of
   * its own, so that it and the new items cannot starve each other.
   */
  public boolean hasRoomForBacklog(boolean page) {
    long backlogBytes = link.share.backlogBytes();
    return link.sendBudget.hasRoomAfter(0)
        && link.hasRoom(backlogBytes - link.share.heldBytes() + (page ? slackOf(backlogBytes) : 0));
  }

  /** Sends an item through the gate, whether the send budget has room or not. */
  public void handOver(T item) {
    Invariant.check(!item.isHandedOver(), "an item was handed over twice");
    if (unlistedRow != null && added.getFirst().number().equals(item.number())) {
      ((Item) item).isUnlisted = true;
      unlistedRow = null;
    }
    queueSet.onUndo(() -> release(item));
    hold(item);
    queues.turn().emit(sink, item, item.weightBytes());
  }

  /** Returns the item of this number if it is handed over, and otherwise null. */
  public @Nullable T handedOver(ItemNumber number) {
    T item = readyInHand.find(number);
    return item != null || asideInHand.isEmpty() ? item : asideInHand.get(number);
  }

  /** Returns whether any item is handed over. */
  public boolean hasHandedOver() {
    return !readyInHand.isEmpty() || !asideInHand.isEmpty();
  }

  /**
   * Gives an item's room back, if it is handed over. A ready one must be removed or set aside in
   * the same turn.
   */
  public void takeBack(ItemNumber number) {
    T item = handedOver(number);
    if (item != null) {
      takeBack(item);
    }
  }

  /** Gives back the room of a ready item that is handed over, and has it read again. */
  public void putBack(T item, byte[] value) {
    if (((Item) item).isUnlisted) {
      ready.list(item.number(), value);
    }
    ready.beforeUntaking(item.number().toKey());
    takeBack(item);
  }

  /** Moves a ready item among those that are set aside, under a group that may be empty. */
  public void setAside(ItemNumber number, Key group, byte[] value) {
    takeBack(number);
    Key key = number.toKey();
    ready.remove(key);
    aside.add(group.raw(key.bytes()), value);
  }

  /** Ends an item. Its {@code group} counts only if it is set aside. */
  public void remove(T item, Key group) {
    if (item.isHandedOver()) {
      takeBack(item);
    } else {
      takeBack(item.number());
    }
    if (((Item) item).isUnlisted) {
      ready.removeUnlisted(item.number());
    } else if (item.isAside()) {
      aside.remove(group.then(item.number().toKey()));
    } else {
      ready.remove(item.number().toKey());
    }
  }

  private void listAdded() {
    if (unlistedRow != null) {
      ready.replace(added.getFirst().number().toKey(), unlistedRow.encode());
      unlistedRow = null;
    }
  }

  private void takeBack(T item) {
    queueSet.onUndo(() -> hold(item));
    release(item);
  }

  private void hold(T item) {
    if (item.isHandedOver()) {
      return;
    } else if (item.isAside()) {
      asideInHand.put(item.number(), item);
    } else {
      readyInHand.add(item);
    }
    charge(item, true);
  }

  private void release(T item) {
    if (!item.isHandedOver()) {
      return;
    } else if (item.isAside()) {
      asideInHand.remove(item.number());
    } else {
      readyInHand.remove(item);
    }
    charge(item, false);
  }

  private void charge(Item item, boolean isHandedOver) {
    item.isHandedOver = isHandedOver;
    int change = isHandedOver ? item.weightBytes : -item.weightBytes;

    readyBacklogInHand += item.isBacklog && !item.isAside ? Integer.signum(change) : 0;
    link.share.add(change, item.isBacklog);
  }

  private static long slackOf(long heldBytes) {
    return Math.min(heldBytes / SLACK_PART, SLACK_BYTES_MAX);
  }
}
