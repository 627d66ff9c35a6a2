package dev.holdfast.bench.plan;

import java.util.Locale;

/** The kinds of traffic, which share no thread or connection and are reported apart. */
public enum Traffic {
  /** Buyers' requests about the hot show. */
  HOT,
  /** Requests about all other shows. */
  OTHERS,
  /** Reads of accounts. Their answers can be long, and parsing one must not delay a hold. */
  ACCOUNTS,
  /** The back office's listings of the hot show, which are apart for the same reason. */
  OFFICE,
  /** Reads of the hot show by people who only look. */
  CROWD;

  /** The traffic that holds a show's seats. */
  public static Traffic of(int show) {
    return show <= Plan.HOT_SHOW ? HOT : OTHERS;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
