package dev.holdfast.runtime.serving.feed;

import dev.holdfast.codec.Codec;
import dev.holdfast.runtime.guard.ApplicationException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's copy of one feed's view, with its recent changes and the messages made from them.
 *
 * <p>The loop only queues bytes here, and never takes the lock. The threads that serve watchers
 * apply and encode them, so the application's code costs the loop nothing.
 *
 * <p>A {@link Pass} folds only for so long. A copy that loses ground by that is <em>outrun</em>,
 * and skips to the owner's view.
 *
 * <p>Watchers are shown a change only on top of a copy with that change's own {@link Stamp}, or
 * once it has been seen to lead to the owner's view. Otherwise they are sent the whole view.
 */
final class Mirror {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);

  private static final int QUEUED_BYTES_MAX = 2 << 20;
  private static final int MESSAGE_BYTES_MIN = 64 << 10;
  private static final int LARGEST_MESSAGE_BYTES_MIN = 32 << 20;

  /**
   * Each call of the application's code wakes two threads, which costs more than folding a push. So
   * quick folds share a call.
   */
  private static final int PUSHES_PER_CALL_MAX = 16;

  private static final long LAG_NANOS_MAX = 2_000_000_000;

  /**
   * A whole view is encoded anew only this long, for each of its bytes, after the last: a quarter
   * of a second for a megabyte. So a crowd that joins shares a few buffers.
   */
  private static final long WHOLE_NANOS_PER_BYTE = 250;

  /** The subscription, the mirror and their empty collections. */
  private static final int EMPTY_BYTES = 2 << 10;

  /** A view is kept decoded, which is seldom smaller, and again as the message that shows it. */
  static final int HELD_BYTES_PER_VIEW_BYTE = 3;

  private static final int HELD_BYTES_PER_SHOWN_BYTE = 2;

  /** A copy is weighed again once it has taken in a quarter of its size, and at least this much. */
  private static final int UNWEIGHED_BYTES_MIN = 16 << 10;

  /** Small changes may add much, so it is also weighed after a second, or one for each megabyte. */
  private static final long UNWEIGHED_NANOS_PER_BYTE = 1_000;

  private static final long UNWEIGHED_NANOS_MIN = 1_000_000_000;

  private sealed interface Update {}

  private record View(
      Stamp stamp,
      long relaysBuild,
      long version,
      byte[] bytes,
      long weightBytes,
      List<Push> changes,
      long atNanos)
      implements Update {}

  private record Changes(Push push, long atNanos) implements Update {}

  private final Topic topic;
  private final long largestMessageBytes;
  private final Queue<Update> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final AtomicLong undecodedBytes = new AtomicLong();
  private final AtomicInteger watchers = new AtomicInteger();
  private volatile int fetchedBytes;
  private volatile boolean ended;
  private volatile boolean isOutrun;
  private volatile @Nullable String failure;

  // Changed only under the lock.
  private volatile Encoding encoding;
  private volatile long version = -1;
  private final AtomicLong generation = new AtomicLong(); // how often the copy has been replaced
  private volatile long oldest; // where the history starts
  private volatile long historyWeightBytes;
  private volatile int shownBytes; // of the whole view's last message
  private volatile long decodedBytes; // of the view, when it was last weighed
  private volatile Watch.@Nullable Message whole;
  private final AtomicReference<@Nullable Crossing> crossing = new AtomicReference<>();

  // Guarded by the lock.
  private final Map<Long, Watch.Message> messagesByFrom = new HashMap<>();
  private final List<Push> unfolded = new ArrayList<>(); // since the copy's code was replaced
  private @Nullable FoldedCopy copy;
  private long copysBuild; // this node's, as the copy's view came
  private long lagNanos = Long.MAX_VALUE; // when time last ran out, until the queue is empty
  private long foldedBytes; // since the copy was last weighed
  private long weighedAtNanos;
  private long messageBytes;
  private long wholeAtNanos;

  Mirror(Topic topic, Encoding encoding, long nodeViewBytes) {
    largestMessageBytes = Math.max(LARGEST_MESSAGE_BYTES_MIN, nodeViewBytes / 2);
    this.topic = topic;
    this.encoding = encoding;
  }

  /**
   * {@code changes} may lead up to the view, and are shown only if they do. No more than one view
   * stays queued. It counts as {@code weightBytes}, the owner's figure, until it is decoded.
   */
  void offerView(
      Stamp madeIn,
      long relaysBuild,
      long viewVersion,
      byte[] view,
      long weightBytes,
      List<Push> changes,
      long nowNanos) {
    boolean isBackedUp = isOutrun || queuedBytes.get() > QUEUED_BYTES_MAX || hasQueuedView();
    List<Update> superseded = isBackedUp ? List.copyOf(queue) : List.of();
    fetchedBytes = view.length;
    // Add before removing, or a joiner could find the queue empty and be given the old copy.
    undecodedBytes.addAndGet(weightBytes);
    queue.add(new View(madeIn, relaysBuild, viewVersion, view, weightBytes, changes, nowNanos));
    superseded.forEach(this::dequeue);
    isOutrun = false;
  }

  /** Returns false if too much is queued, since no watcher is reading. */
  boolean offerChanges(Push push, long nowNanos) {
    if (queuedBytes.get() > QUEUED_BYTES_MAX) {
      return false;
    }
    queuedBytes.addAndGet(push.changes().length);
    queue.add(new Changes(push, nowNanos));
    return true;
  }

  boolean isOutrun() {
    return isOutrun;
  }

  /** Tells the watchers to go. */
  void end() {
    ended = true;
  }

  boolean hasEnded() {
    return ended;
  }

  @Nullable String failure() {
    return failure;
  }

  void addWatchers(int count) {
    watchers.addAndGet(count);
  }

  int watchers() {
    return watchers.get();
  }

  int viewBytes() {
    return Math.max(fetchedBytes, shownBytes);
  }

  /** Returns roughly how much memory it takes. */
  long weightBytes() {
    long byItsBytes =
        Math.max(
            (long) HELD_BYTES_PER_VIEW_BYTE * fetchedBytes,
            (long) HELD_BYTES_PER_SHOWN_BYTE * shownBytes);
    Crossing passing = crossing.get();
    return EMPTY_BYTES
        + (passing == null ? 0 : passing.weightBytes())
        + Math.max(byItsBytes, Math.max(decodedBytes, undecodedBytes.get()) + shownBytes)
        + queuedBytes.get()
        + historyWeightBytes;
  }

  Topic topic() {
    return topic;
  }

  Encoding encoding() {
    return encoding;
  }

  /** Returns whether a watcher at {@code from} can go on without a whole view. */
  boolean hasChangesAfter(Watch.Place from, Pass pass) {
    catchUp(pass);
    return isInHistory(from);
  }

  /**
   * Returns the next message for a watcher at {@code from}, or null if there is none yet.
   *
   * @param atLeast the lowest version that the watcher may be shown
   */
  Watch.@Nullable Message messageAfter(Watch.Place from, long atLeast, Pass pass) {
    catchUp(pass);
    Crossing passing = crossing.get();
    if (passing != null && passing.isOver(pass.nowNanos())) {
      crossing.compareAndSet(passing, null);
    }
    boolean hasNews = version > from.version() || generation.get() != from.generation();
    return ended || version < atLeast || !hasNews ? null : encode(from, atLeast, pass);
  }

  /** It takes no lock, and runs none of the application's code. */
  boolean mayHaveChangesAfter(Watch.Place from) {
    return version > from.version() || !queue.isEmpty();
  }

  /** Gives {@code pass} the changes after each of the places that needs no whole view. */
  synchronized void encodeToOneVersion(Set<Watch.Place> places, Pass pass) {
    catchUp(pass);
    for (Watch.Place from : places) {
      if (version > from.version() && isInHistory(from)) {
        var _ = encode(from, version, pass);
      }
    }
  }

  /** Returns the last whole view, if it is held and may follow {@code from}. */
  Watch.@Nullable Message heldView(
      Watch.Place from, long atLeast, Pass pass, Predicate<Watch.Message> isHeld) {
    Watch.Message view = whole;
    if (view == null
        || view.version() < Math.max(atLeast, leastAfter(from))
        || !isHeld.test(view)) {
      return null;
    }
    catchUp(pass);
    synchronized (this) { // Another thread may be replacing the copy that it was made from.
      return view == whole && !ended ? view : null;
    }
  }

  private long leastAfter(Watch.Place from) {
    return from.version() + (from.generation() == generation.get() ? 1 : 0);
  }

  private boolean isInHistory(Watch.Place place) {
    Crossing passing = crossing.get();
    return place.generation() == generation.get()
        && (place.version() >= oldest
            || (passing != null
                && place.version() >= passing.oldest()
                && passing.version() >= oldest));
  }

  /** The lock is taken only when there is work, since another thread may be encoding at length. */
  private void catchUp(Pass pass) {
    if (queue.isEmpty()) {
      return;
    }
    long nanosLeft = pass.foldingNanosLeft(this);
    if (nanosLeft > 0 || hasQueuedView()) {
      long beganAtNanos = encoding.timeLimit().nanos();
      applyQueued(beganAtNanos + nanosLeft, pass.nowNanos());
      pass.onFolded(this, encoding.timeLimit().nanos() - beganAtNanos);
    }
  }

  private boolean hasQueuedView() {
    return queue.stream().anyMatch(View.class::isInstance);
  }

  private synchronized Watch.@Nullable Message encode(Watch.Place from, long atLeast, Pass pass) {
    if (ended || encoding.isReplaced()) {
      return null; // The copy may be half changed.
    }
    try {
      boolean needsWhole = !isInHistory(from);
      Watch.Message message =
          needsWhole
              ? whole(Math.max(atLeast, leastAfter(from)), pass.nowNanos())
              : changesAfter(from.version());
      if (message == null) {
        return null;
      }
      if (encoding.isReplaced()) {
        whole = null; // The code that made it may have read what a stop left half changed.
        return null;
      }
      if (!needsWhole) {
        pass.remember(this, from, message);
      }
      return message;
    } catch (ApplicationException e) {
      fail(e);
      return null;
    }
  }

  private Watch.@Nullable Message changesAfter(long from) throws ApplicationException {
    Watch.Message changes = messagesByFrom.get(from);
    if (changes == null) {
      changes = from >= oldest ? merge(from) : cross(from);
      if (changes != null) {
        keepMessage(from, changes);
      }
    }
    return changes;
  }

  /**
   * A watcher that has missed too much for one message is sent the whole view at its next turn. So
   * are those near it, each of whom would cost another encoding in vain.
   */
  private Watch.@Nullable Message merge(long from) throws ApplicationException {
    FoldedCopy present = copy();
    Optional<byte[]> changes = encoding.call(topic.object(), () -> present.encodeChanges(from));
    if (changes.isPresent() && changes.get().length <= largestMessageBytes) {
      return new Watch.Message(new Watch.Place(generation.get(), version), changes.get());
    }
    present.history().forgetThrough(from + (version - from) / 2);
    show(present);
    return null;
  }

  /** Each of a thousand watchers may be at another version, and need most of the history. */
  private void keepMessage(long from, Watch.Message message) {
    if (messagesByFrom.isEmpty()
        || messageBytes > Math.max(copy().history().bytes(), MESSAGE_BYTES_MIN)) {
      messagesByFrom.clear();
      messageBytes = 0;
    }
    messagesByFrom.put(from, message);
    messageBytes += message.bytes().length;
  }

  /** A watcher that cannot cross is sent the whole view at its next turn. */
  private Watch.@Nullable Message cross(long from) throws ApplicationException {
    Crossing passing = crossing.get();
    byte[] changes =
        passing == null ? null : passing.changesAfter(topic.object(), from).orElse(null);
    if (passing == null || changes == null) {
      crossing.set(null);
      return null;
    }
    return message(passing.version(), () -> changes);
  }

  private Watch.Message message(long to, Supplier<byte[]> encoder) throws ApplicationException {
    return encoding.call(
        topic.object(),
        () -> new Watch.Message(new Watch.Place(generation.get(), to), requireRoom(encoder.get())));
  }

  private byte[] requireRoom(byte[] message) {
    if (message.length > largestMessageBytes) {
      failure =
          "A message of the feed has %d bytes, and this node's heap allows %d."
              .formatted(message.length, largestMessageBytes);
      throw new IllegalArgumentException(failure);
    }
    return message;
  }

  private Watch.@Nullable Message whole(long atLeast, long nowNanos) throws ApplicationException {
    if (whole == null
        || (whole.version() < version
            && nowNanos - wholeAtNanos >= whole.bytes().length * WHOLE_NANOS_PER_BYTE)) {
      whole = message(version, copy()::encodeWhole);
      wholeAtNanos = nowNanos;
      shownBytes = whole.bytes().length;
    }
    return whole.version() >= atLeast ? whole : null;
  }

  /** A view is taken whatever the time, or a joiner could be given the copy that it replaces. */
  private synchronized void applyQueued(long untilNanos, long nowNanos) {
    try {
      for (Update next = queue.peek(); next != null && !ended; next = queue.peek()) {
        switch (next) {
          case View view -> apply(view);
          case Changes changes when encoding.isReplaced() -> {
            unfolded.add(changes.push); // The subscription offers no more, and fetches a new view.
            dequeue(changes);
          }
          case Changes _ when copy != null && !encoding.isPast(untilNanos) -> fold(untilNanos);
          case Changes changes when copy == null || hasQueuedView() -> dequeue(changes);
          case Changes changes -> {
            isOutrun |= nowNanos - changes.atNanos > Math.max(LAG_NANOS_MAX, lagNanos);
            lagNanos = nowNanos - changes.atNanos;
            return;
          }
        }
      }
      lagNanos = Long.MAX_VALUE;
    } catch (ApplicationException e) {
      fail(e);
    }
  }

  private void apply(View view) throws ApplicationException {
    if (!queue.remove(view)) {
      return; // It has just been superseded.
    }
    messagesByFrom.clear();
    try {
      if (encoding.isReplaced()) {
        takeInNewestLoad(view);
      } else {
        run(() -> take(view));
      }
    } finally {
      dequeued(view); // Only now, since it takes its memory as it is decoded.
    }
  }

  private void fold(long untilNanos) throws ApplicationException {
    FoldedCopy present = copy();
    messagesByFrom.clear();
    List<Changes> folded = encoding.call(topic.object(), () -> foldSome(present, untilNanos));
    show(present);
    if (!folded.isEmpty()) {
      weighIfDue(folded);
    }
  }

  /** Returns the pushes that it has finished. The next may be partly folded. */
  private List<Changes> foldSome(FoldedCopy present, long untilNanos) {
    var folded = new ArrayList<Changes>();
    while (folded.size() < PUSHES_PER_CALL_MAX
        && !encoding.isPast(untilNanos)
        && queue.peek() instanceof Changes next
        && present.apply(next.push, next.atNanos, untilNanos)) {
      folded.add(next);
      dequeue(next);
    }
    return folded;
  }

  /**
   * The owner's view always replaces the copy, which may hold more than it shows. But watchers are
   * sent the whole of it only if the changes would not bring them to the same.
   */
  private void take(View view) {
    FoldedCopy old = copy;
    FoldedCopy fresh = decode(view);
    boolean continues =
        old != null && isWholeOf(fresh, old.tryToReach(view.version, view.changes, view.atNanos));
    if (old != null && continues) {
      fresh.inherit(old.history());
    } else {
      crossing.set(null);
    }
    replaceCopy(fresh, view, continues);
  }

  /**
   * The classes of another build bear witness for a {@link Crossing}. Those of the same build were
   * replaced for a stop, so they are not run again, and watchers get the whole view.
   */
  private void takeInNewestLoad(View view) throws ApplicationException {
    FoldedCopy old = view.relaysBuild == copysBuild ? null : copy;
    List<Push> changes = Stream.concat(unfolded.stream(), view.changes.stream()).toList();
    unfolded.clear();
    crossing.set(null);
    Optional<byte[]> reached =
        old == null
            ? Optional.empty()
            : old.encoding.callAsWitness(
                topic.object(), () -> old.tryToReach(view.version, changes, view.atNanos));
    encoding = encoding.inNewestLoad();
    run(() -> {
      FoldedCopy fresh = decode(view);
      boolean continues = isWholeOf(fresh, reached);
      if (old != null && continues && !old.history().isEmpty()) {
        crossing.set(new Crossing(old, decode(view), decodedBytes));
      }
      whole = null;
      replaceCopy(fresh, view, continues);
    });
  }

  private FoldedCopy decode(View view) {
    Encoding.Decoded decoded = Codec.changeable(() -> encoding.copyOf(view.bytes));
    decodedBytes = decoded.viewBytes();
    return new FoldedCopy(encoding, decoded.copy(), view.stamp, view.version, view.bytes.length);
  }

  private static boolean isWholeOf(FoldedCopy fresh, Optional<byte[]> reached) {
    return reached.isPresent() && Arrays.equals(reached.get(), fresh.encodeWhole());
  }

  private void replaceCopy(FoldedCopy fresh, View view, boolean continues) {
    copy = fresh;
    copysBuild = view.relaysBuild;
    if (!continues) {
      generation.incrementAndGet();
      whole = null;
    }
    shownBytes = whole != null ? whole.bytes().length : 0;
    foldedBytes = 0;
    weighedAtNanos = view.atNanos;
    show(fresh);
  }

  private void show(FoldedCopy present) {
    oldest = present.oldest();
    version = present.version();
    historyWeightBytes = present.history().weightBytes();
  }

  /** A view grows by what is folded into it, which may be far more than the changes' bytes. */
  private void weighIfDue(List<Changes> folded) throws ApplicationException {
    folded.forEach(it -> foldedBytes += it.push.changes().length);
    long atNanos = folded.getLast().atNanos;
    int bytes = viewBytes();
    boolean isDue =
        foldedBytes > Math.max(UNWEIGHED_BYTES_MIN, bytes / 4)
            || atNanos - weighedAtNanos
                > Math.max(UNWEIGHED_NANOS_MIN, bytes * UNWEIGHED_NANOS_PER_BYTE);
    if (isDue && copy != null) {
      shownBytes = message(version, copy()::encodeWhole).bytes().length;
      run(() -> decodedBytes = encoding.viewBytesOf(copy().copy).orElse(decodedBytes));
      foldedBytes = 0;
      weighedAtNanos = atNanos;
    }
  }

  private void run(Runnable code) throws ApplicationException {
    encoding.call(
        topic.object(),
        () -> {
          code.run();
          return true;
        });
  }

  private void dequeue(Update update) {
    if (queue.remove(update)) {
      dequeued(update);
    }
  }

  private void dequeued(Update update) {
    switch (update) {
      case Changes changes -> queuedBytes.addAndGet(-changes.push.changes().length);
      case View view -> undecodedBytes.addAndGet(-view.weightBytes);
    }
  }

  private FoldedCopy copy() {
    return Objects.requireNonNull(copy);
  }

  private void fail(ApplicationException cause) {
    LOG.error("The feed {} failed, so its watchers are disconnected", topic, cause);
    if (failure == null) {
      failure = "The feed failed. The node's log says why."; // An exception is not for strangers.
    }
    ended = true;
  }
}
