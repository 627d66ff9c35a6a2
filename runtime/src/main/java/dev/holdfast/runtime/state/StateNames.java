package dev.holdfast.runtime.state;

import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The cells and maps that one instance declares. Where the check at start could not see them all,
 * its rule about renames is applied here, to what each object has stored.
 */
public final class StateNames {
  /** The runtime's own: a feed's versions, the last writer, a feed's parts, and kept values. */
  private static final Pattern NOT_AN_AUTHORS =
      Pattern.compile("|#.*|.*\\.(revision|recent)|.*" + Pattern.quote(Slot.RETIRED) + "\\d*");

  private record Name(Part part, String name) {}

  private final List<Name> declared = new ArrayList<>();

  /** Notes a declaration. */
  public void add(Part part, String name) {
    declared.add(new Name(part, name));
  }

  /**
   * Reads one row of each of the object's cells and maps.
   *
   * @throws SchemaConflictException if one is not declared, and one that is declared is empty
   */
  public void requireNoRename(ObjectState state, Life life, Predicate<String> isRetired) {
    List<Name> stored = storedIn(state, life);
    List<String> lost = onlyIn(stored, declared).stream().filter(isRetired.negate()).toList();
    List<String> empty = onlyIn(declared, stored);
    if (!lost.isEmpty() && !empty.isEmpty()) {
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
