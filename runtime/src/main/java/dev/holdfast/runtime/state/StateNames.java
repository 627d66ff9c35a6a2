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
  /** The runtime's own: a feed's versions, the last writer, and kept values. */
  private static final Pattern NOT_AN_AUTHORS = Pattern.compile("|.*#.*");

  private static final Pattern LIKE_A_FEEDS = Pattern.compile(".*\\.(revision|recent)");

  private static final Pattern KEPT = Pattern.compile("(" + Slot.RETIRED + "\\d*)+$");

  private record Name(Part part, String name) {}

  private final List<Name> declared = new ArrayList<>();
  private List<String> ofFeeds = List.of();

  /**
   * Notes a declaration.
   *
   * @throws IllegalArgumentException if no cell or map may have that name
   */
  public void add(Part part, String name) {
    ObjectAddress.requireName(name.contains("#") ? KEPT.matcher(name).replaceFirst("") : name);
    declared.add(new Name(part, name));
  }

  /** Notes that these declarations are a feed's, and not the author's. */
  public void markAsAFeeds(String... names) {
    ofFeeds = Stream.concat(ofFeeds.stream(), Stream.of(names)).toList();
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
    // A feed may be dropped freely. Whatever has stored its parts has stored its last writer too.
    boolean hadFeed = stored.stream().anyMatch(it -> it.name.startsWith("#"));
    List<String> lost =
        onlyIn(stored, declared)
            .filter(it -> !(hadFeed && LIKE_A_FEEDS.matcher(it).matches()))
            .filter(isRetired.negate())
            .toList();
    if (lost.isEmpty()) {
      return;
    }
    List<String> empty = onlyIn(declared, stored).filter(it -> !ofFeeds.contains(it)).toList();
    if (!empty.isEmpty() && !Stream.concat(lost.stream(), empty.stream()).allMatch(isChecked)) {
      throw new SchemaConflictException(
          "the object has stored %s, which this jar neither declares nor retires, and may have renamed to %s"
              .formatted(lost, empty));
    }
  }

  private static Stream<String> onlyIn(List<Name> these, List<Name> others) {
    return these.stream()
        .filter(it -> !others.contains(it))
        .map(Name::name)
        .filter(NOT_AN_AUTHORS.asMatchPredicate().negate());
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
