package dev.holdfast.runtime.state;

import java.util.ArrayList;

/** Keeps one large turn from leaving its object with arrays that no budget knows of. */
public final class Scratch {
  private static final int KEPT_MAX = 32;

  private Scratch() {}

  /** Empties a list that each turn fills anew. */
  public static void empty(ArrayList<?> list) {
    boolean isLarge = list.size() > KEPT_MAX;
    list.clear();
    if (isLarge) {
      list.trimToSize();
    }
  }
}
