package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.List;

/** Keeps one large turn from leaving its object with arrays that no budget knows of. */
public final class Scratch {
  private static final int KEPT_MAX = 32;

  private Scratch() {}

  /** Empties a list that each turn fills anew. */
  public static void empty(List<?> list) {
    boolean isLarge = list.size() > KEPT_MAX;
    list.clear();
    if (isLarge && list instanceof ArrayList<?> array) {
      array.trimToSize();
    }
  }
}
