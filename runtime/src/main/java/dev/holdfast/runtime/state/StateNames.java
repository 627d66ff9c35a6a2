package dev.holdfast.runtime.state;

import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cells and maps that one instance declares. The check at start sees only those that a
 * constructor declares for one id. Its rule about renames is applied to the others here, to what
 * each object has stored.
 */
public final class StateNames {
  /** The runtime's own: a feed's versions, the last writer, kept values, and a feed's parts. */
  private static final Pattern NOT_AN_AUTHORS = Pattern.compile("|.*#.*|.*\\.(revision|recent)");

  private static final Pattern KEPT = Pattern.compile("(" + Slot.RETIRED + "\\d*)+$");

  private record Name(Part part, String name) {}

  private final List<Name> declared = new ArrayList<>();

  /**
   * Notes a declaration.
   *
   * @throws IllegalArgumentException if no cell or map may have that name
   */
  public void add(Part part, String name) {
    ObjectAddress.requireName(name.contains("#") ? KEPT.matcher(name).replaceFirst("") : name);
    declared.add(new Name(part, name));
  }

  /**
   * Reads one row of each of the object's cells and maps.
   *
   * @param isChecked passes the names that the check at start has compared between jars
   * @throws SchemaConflictException if one is not declared, one that is declared is empty, and the
   *     check at start has not compared the two
   */
  public void requireNoRename(
      ObjectState state, Life life, Predicate<String> isRetired, Predicate<String> isChecked) {
    List<Name> stored = storedIn(state, life);
    List<String> lost = onlyIn(stored, declared).stream().filter(isRetired.negate()).toList();
    if (lost.isEmpty()) {
      return;
    }
    List<String> empty = onlyIn(declared, stored);
    if (!empty.isEmpty() && !Stream.concat(lost.stream(), empty.stream()).allMatch(isChecked)) {
      throw new SchemaConflictException(
          "the object has stored %s, which this jar neither declares nor retires, and may have renamed to %s"
              .formatted(lost, empty));
    }
  }

  private static List<String> onlyIn(List<Name> these, List<Name> others) {
    return these.stream()
        .filter(it -> !others.contains(it))
        .map(Name::name)
        .filter(NOT_AN_AUTHORS.asMatchPredicate().negate())
        .toList();
  }

  private static List<Name> storedIn(ObjectState state, Life life) {
    var names = new ArrayList<Name>();
    for (Part part : List.of(Part.CELL, Part.MAP)) {
      Key prefix = life.prefixOf(part);
      var next = state.scan(prefix, prefix.end(), 1).list();
      while (!next.isEmpty()) {
        String name = next.getFirst().getKey().after(prefix).text();
        names.add(new Name(part, name));
        next = state.scan(prefix.name(name).end(), prefix.end(), 1).list();
      }
    }
    return names;
  }
}
