package dev.holdfast.bench.plan;

/** The two kinds of traffic, which share no thread or connection and are reported apart. */
public enum Traffic {
  /** Requests about the one hot show. */
  HOT,
  /** Requests about all other shows. */
  OTHERS;

  public static Traffic of(int show) {
    return show == Plan.HOT_SHOW ? HOT : OTHERS;
  }

  public String label() {
    return this == HOT ? "hot" : "others";
  }
}
