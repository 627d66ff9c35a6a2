package dev.holdfast.server.call;

import org.jspecify.annotations.Nullable;

/**
 * A pool's calls that have not ended, in the order in which they came. All have the same time-out,
 * so that is the order of their deadlines, and one timer serves all. The calls themselves are the
 * list's links, so taking one out needs no search.
 */
final class CallsByDeadline {
  private @Nullable Call first;
  private @Nullable Call last;

  @Nullable Call first() {
    return first;
  }

  void add(Call call) {
    call.earlier = last;
    if (last == null) {
      first = call;
    } else {
      last.later = call;
    }
    last = call;
  }

  /** The call must be in the list. */
  void remove(Call call) {
    if (call.earlier == null) {
      first = call.later;
    } else {
      call.earlier.later = call.later;
    }
    if (call.later == null) {
      last = call.earlier;
    } else {
      call.later.earlier = call.earlier;
    }
    call.earlier = null;
    call.later = null;
  }
}
