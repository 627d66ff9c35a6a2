package dev.holdfast.bench.record;

import java.util.Locale;

/** The kinds of wrong answer. */
public enum Check {
  MALFORMED,
  STALE_ANSWER,
  HISTORY,
  LOST_HOLD,
  UNASKED_HOLD,
  SEAT_GRANTED_TWICE,
  UNTRUE_READ,
  WATCHER,
  UNEXPLAINED_CALL,
  CALL_KEY,
  MISSING_CALL,
  UNEXPLAINED_END,
  DOUBLE_CLICK,
  PAGE,
  TICKET,
  EARLY_EXPIRY,
  EXPIRY_AFTER_A_TIMELY_200,
  EXPIRY_WITH_NO_CHARGE,
  LATE_EXPIRY;

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
