package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;

/**
 * Where one value of a cell or a map is stored.
 *
 * @param part the prefix of the object's cells, or of its maps
 * @param name the cell's or the map's
 */
record Slot(Key part, String name, Key key) {
  /**
   * Ends the name of the cell or map that keeps another's values with retired components. No other
   * name of an author's has a #, so nothing is kept among live values.
   */
  static final String RETIRED = "#retired";

  /** Returns whether a cell or map has copies, which are written behind its declaration's back. */
  static boolean holdsCopies(String name) {
    return name.contains(RETIRED);
  }

  /** Returns the name of the cell or map whose values this one has, or has copies of. */
  static String originalOf(String name) {
    return holdsCopies(name) ? name.substring(0, name.indexOf(RETIRED)) : name;
  }

  /**
   * Copies a value to the same place in {@code name#retired}, or in {@code name#retired2} and so on
   * if that is taken. Only a change of jars can take one, so there are few. The copy is there
   * already if it did not fit into an earlier attempt at this turn.
   */
  void keepRetired(ObjectState state, byte[] value) {
    byte[] withinMap = Arrays.copyOfRange(key.bytes(), part.name(name).length(), key.length());
    Key firstFree = null;
    var spares = new ArrayList<Key>();
    for (int count = 1; ; count++) {
      String place = name + RETIRED + (count == 1 ? "" : count);
      Key kept = part.name(place).raw(withinMap);
      byte[] there = state.get(kept);
      if (Arrays.equals(there, value)) {
        return;
      }
      if (there == null) {
        firstFree = firstFree == null ? kept : firstFree;
        if (!state.hasWritten(kept)) {
          spares.add(kept);
          // The turn may yet write to any place that is declared.
          if (!state.hasDeclaredCopies(place)) {
            state.writeCopy(firstFree, spares, value);
            return;
          }
        }
      }
    }
  }
}
