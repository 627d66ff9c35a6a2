package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.codec.Codec;
import java.util.List;
import java.util.Optional;

/**
 * A view that one load of the application has decoded, with the changes that were folded into it.
 * Its methods that encode or fold run that load's code.
 */
final class FoldedCopy {
  private static final int HISTORY_BYTES_MIN = 512 << 10;

  /**
   * Merged and encoded, changes shrink. The history must outlast the reading of a whole view, or a
   * reader that is only a little quicker than the feed would get one whole view after another.
   */
  private static final int HISTORY_BYTES_PER_VIEW_BYTE = 4;

  /** Half of a call's time. Past that, a whole view is the cheaper way for watchers. */
  private static final long TRYING_NANOS_MAX = 1_000_000_000;

  final Encoding encoding;
  final Feed.Copy<Object> copy;
  private final Stamp stamp;
  private final int historyBytesMax;
  private History history = new History();
  private long version;

  FoldedCopy(Encoding encoding, Feed.Copy<Object> copy, Stamp stamp, long version, int viewBytes) {
    this.encoding = encoding;
    this.copy = copy;
    this.stamp = stamp;
    this.version = version;
    historyBytesMax = Math.max(HISTORY_BYTES_MIN, viewBytes * HISTORY_BYTES_PER_VIEW_BYTE);
  }

  long version() {
    return version;
  }

  History history() {
    return history;
  }

  /** Takes on changes that are known to lead up to its view. */
  void inherit(History leading) {
    history = leading;
  }

  /** Returns the lowest version from which it can encode the changes. */
  long oldest() {
    return history.isEmpty() ? version : history.start();
  }

  /**
   * Returns whether it is done with the push, or must go on with it later. One that does not fit
   * the copy comes with a newer view, or has one queued behind it.
   */
  boolean apply(Push push, long atNanos, long untilNanos) {
    return !push.stamp().equals(stamp) || fold(push, push.version(), atNanos, untilNanos);
  }

  /**
   * Tries the changes that are said to lead to a view, and returns the whole that they do lead to.
   * It spoils the copy, since this node's code may not fold changes as the owner's would.
   *
   * <p>A binary message leads straight to its end, where the caller checks it. So there the changes
   * may also be those of a build that has taken the place of the view's own.
   */
  Optional<byte[]> tryToReach(long wanted, List<Push> changes, long atNanos) {
    long untilNanos = encoding.timeLimit().nanos() + TRYING_NANOS_MAX;
    try {
      for (Push push : changes) {
        boolean fits = encoding.isText() ? push.stamp().equals(stamp) : push.stamp().isKinOf(stamp);
        if (fits && !fold(push, Math.min(push.version(), wanted), atNanos, untilNanos)) {
          break;
        }
      }
      return version == wanted ? Optional.of(encodeWhole()) : Optional.empty();
    } catch (RuntimeException _) {
      return Optional.empty(); // The application's code need not accept a change that does not fit.
    }
  }

  byte[] encodeWhole() {
    return copy.encodeWhole(version);
  }

  /** Returns nothing if they are too many. */
  Optional<byte[]> encodeChanges(long from) {
    return history.changesAfter(from, encoding).map(it -> copy.encodeChanges(from, version, it));
  }

  /** Returns false if time ran out first. It gets at least one change further. */
  private boolean fold(Push push, long through, long atNanos, long untilNanos) {
    if (push.from() > version || through <= version) {
      return true;
    }
    long reached = version;
    // The view may keep a change and alter it in a later fold, so the history decodes its own.
    for (Object change : Codec.changeable(() -> encoding.changes(push, version, through))) {
      copy.apply(change);
      reached++;
      if (encoding.isPast(untilNanos)) {
        break;
      }
    }
    history.add(push, version, reached, atNanos, historyBytesMax);
    version = reached;
    return reached == through;
  }
}
