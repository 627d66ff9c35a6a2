package dev.holdfast.runtime.serving.feed;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One watcher's place in a feed. It holds a version and no queue: whenever the watcher can take a
 * message, it asks for the one that brings it up to date. So a slow reader has no backlog, and how
 * often it asks decides how much is merged.
 *
 * <p>Any one thread may use it, but not a real node's loop, since it runs the application's code.
 */
public final class Watch implements AutoCloseable {
  /** An encoded message. Watchers in the same place get the same instance: do not change it. */
  public record Message(Place place, byte[] bytes) {

    /** Returns the version to which it brings a watcher. */
    public long version() {
      return place.version;
    }
  }

  /**
   * What a watcher has been shown. The version alone does not say, since a relay may replace its
   * copy with a different view of the same version.
   *
   * @param generation which of the relay's successive copies it was
   */
  public record Place(long generation, long version) {}

  private static final Place NOTHING_SEEN = new Place(-1, -1);

  private final Mirror mirror;
  private final long freshVersion;
  private Place place = NOTHING_SEEN;
  private boolean closed;

  /** {@code freshVersion} is what a read begun after the watcher connected has found. */
  Watch(Mirror mirror, long freshVersion) {
    this.mirror = mirror;
    this.freshVersion = freshVersion;
    mirror.addWatchers(1);
  }

  /** Returns the message that the watcher must now be sent, or null if there is none yet. */
  public @Nullable Message next(Pass pass) {
    Message message = pass.changesAfter(mirror, place);
    if (message == null) {
      message = mirror.messageAfter(place, freshVersion, pass);
    }
    if (message != null) {
      place = message.place();
    }
    return message;
  }

  /** Like {@link #next(Pass)}, for a watcher that is served alone. */
  public @Nullable Message next(long nowNanos) {
    return next(new Pass(nowNanos));
  }

  /**
   * Like {@link #next(Pass)}, for a watcher that {@link #needsWholeView}, but encodes nothing. It
   * returns null unless the last whole view is new enough, and the caller holds that already.
   */
  public @Nullable Message nextIfHeld(Pass pass, Predicate<Message> isHeld) {
    Message message = mirror.heldView(place, freshVersion, pass, isHeld);
    if (message != null) {
      place = message.place();
    }
    return message;
  }

  /** Returns whether the next message has already been encoded, for another watcher. */
  public boolean canShare(Pass pass) {
    return pass.changesAfter(mirror, place) != null;
  }

  /** Returns whether the next message is a whole view, which may be large. */
  public boolean needsWholeView(Pass pass) {
    return !mirror.hasChangesAfter(place, pass);
  }

  /** Returns how many watch the same feed of the same object through this node. */
  public int audience() {
    return mirror.watchers();
  }

  /** Returns roughly how large a whole view is. */
  public int viewBytes() {
    return mirror.viewBytes();
  }

  /** Returns whether messages are text, and not binary. */
  public boolean isText() {
    return mirror.encoding().isText();
  }

  /** Returns whether there will be no more messages, so that the watcher should be sent away. */
  public boolean hasEnded() {
    return mirror.hasEnded();
  }

  /** Once it has ended, returns what to tell the watcher, or null if it need only come again. */
  public @Nullable String failure() {
    return mirror.failure();
  }

  Mirror mirror() {
    return mirror;
  }

  Place place() {
    return place;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      mirror.addWatchers(-1);
    }
  }
}
