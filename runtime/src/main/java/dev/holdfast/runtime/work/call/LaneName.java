package dev.holdfast.runtime.work.call;

/** Names an object's lane for one kind of call. Its text is stored. */
public record LaneName(String destination, String kind) {
  /** Stands for that of an answer which a former layout parked, and so did not keep. */
  public static final String NO_DESTINATION = "";

  static LaneName parse(String text) {
    int colon = text.indexOf(':');
    return new LaneName(text.substring(0, colon), text.substring(colon + 1));
  }

  public String text() {
    return destination + ":" + kind;
  }
}
