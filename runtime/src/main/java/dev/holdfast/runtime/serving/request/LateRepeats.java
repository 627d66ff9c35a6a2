package dev.holdfast.runtime.serving.request;

import dev.holdfast.runtime.port.ObjectRequest;

/**
 * A change whose key is too old to run, since an earlier attempt may have been forgotten. It goes
 * to its owner all the same, for the first answer if that is still kept.
 */
public final class LateRepeats {
  /** Before it, an owner may be of a release that does not know the mark, and would run them. */
  static final int FIRST_FORMAT = 12;

  /** No header can have this name. */
  private static final String MARK = ":late";

  private LateRepeats() {}

  /** Returns the same change as one that must not run. */
  public static ObjectRequest mark(ObjectRequest change) {
    return change.withDetail(MARK, null);
  }

  /** Returns whether a request has been marked. */
  public static boolean has(ObjectRequest request) {
    return request.details() != null && request.details().find(MARK).isPresent();
  }
}
