package dev.holdfast.runtime.call;

import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.runtime.turn.ObjectHost;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The inherited calls of one outbox that have not been in memory yet. They may be anyone's, so all
 * the shard's timers wait for them. If they do not fit in the window, a survey of the store finds
 * out whose they are, and frees the other objects. For the loop only.
 */
final class UnreadCalls {
  /** With more callers than this, the survey is given up. */
  private static final int CALLERS_MAX = 16_384;

  private static final int STEP_BYTES = 2 << 20;
  private static final int ROW_BYTES = 256;

  private final ObjectHost host;
  private final PagedIndex<?> index;
  private final Key end;
  private final Predicate<Key> inDoubt;
  private final Map<ObjectAddress, Key> lastOfCaller = new HashMap<>();

  /** It never comes down, though the window's horizon may. */
  private Key readBelow;

  private boolean surveyBegun;
  private boolean surveyOver;
  private boolean callersKnown;

  private record Step(Map<ObjectAddress, Key> lastOfCaller, Key next) {}

  UnreadCalls(ObjectHost host, PagedIndex<?> index, Key from, Key end, Predicate<Key> inDoubt) {
    this.host = host;
    this.index = index;
    this.end = end;
    this.inDoubt = inDoubt;
    readBelow = from;
  }

  /** Returns whether a call that has come into memory is inherited, and was unread until now. */
  boolean take(Key key) {
    boolean unread = key.isIn(readBelow, end);
    if (unread) {
      readBelow = key.successor();
    }
    return unread;
  }

  boolean isEmpty() {
    if (readBelow.isBelow(end) && index.hasReached(end)) {
      readBelow = end;
      lastOfCaller.clear();
    }
    return !readBelow.isBelow(end);
  }

  boolean mayConcern(ObjectAddress object) {
    if (isEmpty()) {
      return false;
    }
    Key last = lastOfCaller.get(object);
    return !callersKnown || (last != null && !last.isBelow(readBelow));
  }

  /** Returns whether the calls have not fitted in the window, and a survey has done its best. */
  boolean isSurveyOver() {
    return surveyOver;
  }

  Key first() {
    return readBelow;
  }

  /** For any thread. */
  Key end() {
    return end;
  }

  void tick() {
    if (!surveyBegun && !isEmpty() && index.isClogged()) {
      surveyBegun = true;
      survey(readBelow);
    }
  }

  private void survey(Key from) {
    host.read(store -> read(store, from), this::merge);
  }

  private void merge(Step step) {
    lastOfCaller.putAll(step.lastOfCaller);
    if (isEmpty() || lastOfCaller.size() > CALLERS_MAX) {
      lastOfCaller.clear();
      surveyOver = true;
    } else if (step.next.isBelow(end)) {
      survey(step.next);
    } else {
      callersKnown = true;
      surveyOver = true;
    }
  }

  /** On a worker. */
  private Step read(ShardStore store, Key from) {
    var found = new HashMap<ObjectAddress, Key>();
    long[] bytes = {0};
    Key[] next = {end};
    store.scan(
        from,
        end,
        (key, value) -> {
          if (bytes[0] >= STEP_BYTES) {
            next[0] = key;
            return false;
          }
          bytes[0] += ROW_BYTES + value.length;
          if (inDoubt.test(key)) {
            found.put(StoredCall.decode(value).caller(), key);
          }
          return true;
        });
    return new Step(found, next[0]);
  }
}
