package dev.holdfast.runtime.serving.request;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A shard's idempotency keys, and the replies that they stand for.
 *
 * <p>Keys are written into the present <em>generation</em>, and looked up in that and the one
 * before. When the present one is as old as a key must live, another begins, and the one before
 * goes in a single range deletion. Age is time that some owner has seen pass on its monotonic
 * clock, so no setting of a wall clock can shorten it.
 *
 * <p>A key's first use in a generation has the key's own row, where every request looks, whoever
 * its caller is. Other callers who use the key for other requests get rows after it ({@link
 * KeyUse}).
 */
public final class RequestKeys {
  private static final int GENERATIONS_KEPT = 2;
  private static final byte[] MARK = {1};

  /** A takeover forgets the age gained since the last save, which only lengthens a key's life. */
  private static final int SAVES_PER_GENERATION = 16;

  /**
   * So an heir first saves after about as long as a handover takes, and waits longer each time.
   * Otherwise keys would never age under owners that are all short-lived.
   */
  private static final int FIRST_SAVES_PER_GENERATION = 1 << 16;

  /**
   * Its wait grows fourfold until it is a few seconds, to spare a new owner's log, and then
   * twofold.
   */
  private static final int EARLY_SAVES_PER_GENERATION = 1 << 10;

  private final ObjectHost host;
  private final RefusalRoom refusals;
  private final KeyDates dates;
  private volatile Generation generation;
  private volatile boolean written;
  private int generationsUntilEmpty;
  private boolean wasEmpty;
  private long savedAgeNanos;
  private long savedAtNanos;
  private int savesPerGeneration;

  /**
   * The last generation in which an object may have kept a key and no state. Once that has expired,
   * a new object need not ask the store for its keys.
   */
  private final AtomicLong statelessThrough = new AtomicLong();

  /** The present generation, and where an object's live keys lie, newest first. */
  private record Generation(long number, List<Key> livePrefixes) {
    static Generation of(long number) {
      Key newest = Layout.requestKeysOf(number);
      return new Generation(
          number,
          number == 0 ? List.of(newest) : List.of(newest, Layout.requestKeysOf(number - 1)));
    }
  }

  /** Opens the keys that the shard's earlier owners left. */
  public RequestKeys(ObjectHost host, Head head, KeyAges ages, RefusalRoom refusals) {
    this.refusals = refusals;
    this.host = host;
    dates = new KeyDates(host, head);
    Optional<Decoder> saved = head.record(Layout.KEY_GENERATION);
    generation = Generation.of(saved.map(Decoder::number).orElse(0L));
    savedAgeNanos = saved.map(Decoder::number).orElse(0L);
    long nowNanos = host.ports().clock().nanos();
    int shard = host.ownership().shard();
    savedAtNanos = nowNanos - ages.unsavedNanos(shard, generation.number, savedAgeNanos, nowNanos);
    written = head.hasRequestKeys();
    statelessThrough.set(written ? generation.number : Long.MIN_VALUE);
    savesPerGeneration = written ? FIRST_SAVES_PER_GENERATION : SAVES_PER_GENERATION;
  }

  /** Ages the present generation. A shard with no keys writes nothing. */
  public void tick(long nowNanos) {
    savedAtNanos = wasEmpty ? nowNanos : savedAtNanos;
    if (written) {
      written = false;
      generationsUntilEmpty = GENERATIONS_KEPT;
    }
    long lifeNanos = host.limits().keyLifeNanos();
    if (generationsUntilEmpty > 0 && nowNanos - savedAtNanos >= lifeNanos / savesPerGeneration) {
      int growth = savesPerGeneration > EARLY_SAVES_PER_GENERATION ? 4 : 2;
      savesPerGeneration = Math.max(SAVES_PER_GENERATION, savesPerGeneration / growth);
      savedAgeNanos += nowNanos - savedAtNanos;
      savedAtNanos = nowNanos;
      save(savedAgeNanos >= lifeNanos);
    }
    wasEmpty = generationsUntilEmpty == 0;
  }

  /** Returns for how long {@link #tick} has nothing to save, unless a key is written. */
  public long restNanos(long nowNanos) {
    return generationsUntilEmpty == 0
        ? Long.MAX_VALUE
        : savedAtNanos + host.limits().keyLifeNanos() / savesPerGeneration - nowNanos;
  }

  /**
   * For any thread: returns a key's own row, or null if only its turn may find out that it is too
   * long.
   */
  @Nullable Key rowOf(KeyedRequest request) {
    return request.isTooLong() ? null : request.rowUnder(generation.livePrefixes.getFirst());
  }

  /** Within a turn: returns the answer that the request's key stands for, if it has one. */
  public @Nullable Response find(Turn turn, KeyedRequest request) {
    ObjectState state = turn.state();
    Generation present = generation;
    if (!turn.wasEverConstructed()
        && state.isNew()
        && statelessThrough.get() <= present.number - GENERATIONS_KEPT) {
      present.livePrefixes.forEach(state::knownEmpty);
    }
    for (int age = 0; age < present.livePrefixes.size(); age++) {
      Key prefix = present.livePrefixes.get(age);
      Key firstRow = age == 0 ? request.rowUnder(prefix) : prefix.text(request.key());
      byte[] first = state.get(firstRow);
      Response found =
          first == null
              ? null
              : state.callEngine(
                  () -> findAmongUses(state, prefix, firstRow, first, request.use()));
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Once {@link #find} has found nothing: returns null if the key may run, or else its refusal. */
  @Nullable Response admit(KeyedRequest request) {
    return dates.admit(request.date(), generation.number);
  }

  /** Within a turn: keeps its answer, in the same entry as its changes. */
  public void remember(Turn turn, KeyedRequest request, Response response) {
    ObjectState state = turn.state();
    Generation present = generation;
    if (!turn.life().isStoredIn(state)) {
      statelessThrough.accumulateAndGet(present.number, Math::max);
    }
    Key prefix = present.livePrefixes.getFirst();
    KeyUse use = request.use();
    var out = new Encoder(64 + response.body().length);
    use.write(out);
    KeptReplies.write(response, out, state, prefix);
    Key row = request.rowUnder(prefix);
    // An anonymous request runs only if nobody has used its key, so it need not look again.
    if (request.request().caller() != null && state.get(row) != null) {
      state.write(use.rowByContent(row), MARK);
      row = use.rowByCaller(row);
    }
    state.write(row, out.toBytes());
    if (!written) {
      written = true;
    }
  }

  /** Within a turn: has an anonymous key's answer, if it has one, live as long as a new one. */
  public void renew(Turn turn, KeyedRequest request) {
    boolean isNew = turn.state().get(request.rowUnder(generation.livePrefixes.getFirst())) != null;
    Response kept = isNew ? null : find(turn, request);
    if (kept != null) {
      remember(turn, request, kept);
    }
  }

  /** Remembers the answer of a turn that has changed nothing, unless there is no room for it. */
  boolean tryToRememberRefusal(Turn turn, KeyedRequest request, Response response) {
    String holder = request.request().caller();
    if (holder == null) {
      // A stranger can name any number of objects that do not exist.
      holder = turn.life().isStoredIn(turn.state()) ? turn.address().id() : "";
    }
    boolean hasRoom = refusals.hasRoomFor(holder);
    if (hasRoom) {
      remember(turn, request, response);
      refusals.charge(holder, turn.state().writtenBytes());
    }
    return hasRoom;
  }

  /** Returns null if all the uses of a key in one generation are unrelated to this one. */
  private static @Nullable Response findAmongUses(
      ObjectState state, Key prefix, Key firstRow, byte[] first, KeyUse use) {
    var in = new Decoder(first);
    KeyUse earlier = KeyUse.read(in);
    if (use.isUnrelatedTo(earlier)) {
      byte[] own = state.get(use.rowByCaller(firstRow));
      if (own == null) {
        return state.get(use.rowByContent(firstRow)) == null ? null : Problems.KEY_REUSED;
      }
      in = new Decoder(own);
      earlier = KeyUse.read(in);
    }
    return use.mayHaveReplyOf(earlier) ? KeptReplies.read(in, state, prefix) : Problems.KEY_REUSED;
  }

  private void save(boolean beginNext) {
    var entry = new Changes();
    long saved = generation.number;
    if (beginNext) {
      // The next one's kind is empty, unless a turn wrote there long after it had begun.
      for (Key kind :
          List.of(Layout.kindOfGeneration(saved - 1), Layout.kindOfGeneration(saved + 1))) {
        entry.deleteRange(kind.bytes(), kind.end().bytes());
      }
      saved++;
      savedAgeNanos = 0;
      generationsUntilEmpty--;
    }
    byte[] record = new Encoder().number(saved).number(savedAgeNanos).toBytes();
    host.ownership().append(entry.put(Layout.KEY_GENERATION.bytes(), record).toBytes());
    // Only now: a key of the new generation must not come before this record in the log.
    generation = Generation.of(saved);
  }
}
