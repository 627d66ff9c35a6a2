package dev.holdfast.bench.record;

import java.util.Locale;

/** The checks that a sale adds. Their failures are counted apart, since older commits fail some. */
public enum Check {
  DOUBLE_CLICK,
  PAGE,
  TICKET,
  EARLY_EXPIRY,
  EXPIRY_AFTER_A_TIMELY_200,
  LATE_EXPIRY;

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
