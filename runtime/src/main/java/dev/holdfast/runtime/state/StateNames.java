package dev.holdfast.runtime.state;

import dev.holdfast.runtime.codec.SchemaConflictException;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Layout.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cells, maps and feeds that one instance declares. The check at start sees only those that a
 * constructor declares for one id. Its rule about renames is applied to the others here, to what
 * each object has stored.
 */
public final class StateNames {
  /** The runtime's own: a feed's versions and marks, the last writer, and kept values. */
  private static final Pattern NOT_AN_AUTHORS = Pattern.compile("|.*#.*");

  /** These end the names of a feed's parts, which an author's own may end in too. */
  public static final String REVISION = ".revision";

  public static final String RECENT = ".recent";

  /** Ends the name of the cell which shows that the object has had a feed, and so its parts. */
  public static final String FEED_MARK = "#feed";

  private static final Pattern KEPT = Pattern.compile("(" + Slot.RETIRED + "\\d*)+$");

  private record Name(Part part, String name) {
    /** Returns the name of the feed that would have a part like this one. */
    Optional<String> feed() {
      String ending = part == Part.CELL ? REVISION : RECENT;
      return name.endsWith(ending)
          ? Optional.of(name.substring(0, name.length() - ending.length()))
          : Optional.empty();
    }
  }

  private final List<Name> declared = new ArrayList<>();
  private final List<String> feeds = new ArrayList<>();

  /**
   * Notes a declaration.
   *
   * @throws IllegalArgumentException if no cell or map may have that name
   */
  public void add(Part part, String name) {
    ObjectAddress.requireName(name.contains("#") ? KEPT.matcher(name).replaceFirst("") : name);
    declared.add(new Name(part, name));
  }

  /** Notes a feed, whose parts are declared like any cell and map. */
  public void addFeed(String name) {
    feeds.add(name);
  }

  /**
   * Reads one row of each of the object's cells and maps.
   *
   * @param isChecked passes the names that the check at start has compared between jars
   * @throws SchemaConflictException if one is not declared, one that is declared is empty, and the
   *     check at start has not compared the two; or if a feed and the author would share a name
   */
  public void requireNoRename(
      ObjectState state, Life life, Predicate<String> isRetired, Predicate<String> isChecked) {
    List<Name> stored = storedIn(state, life);
    for (Name name : declared) {
      if (isOfADeclaredFeed(name)
          ? stored.contains(name)
              && !isAFeeds(name, stored, state, life)
              && !isRetired.test(name.name)
          : isMarked(name, stored)) {
        throw new SchemaConflictException(
            "%s is the name both of a cell or a map and of a feed's part".formatted(name.name));
      }
    }
    requireNoRename(
        onlyIn(stored, declared)
            .filter(it -> !isAFeeds(it, stored, state, life))
            .map(Name::name)
            .filter(isRetired.negate())
            .toList(),
        onlyIn(declared, stored).filter(it -> !isOfADeclaredFeed(it)).map(Name::name),
        isChecked);
    List<String> published = feeds.isEmpty() ? List.of() : life.feedsIn(state);
    requireNoRename(
        published.stream().filter(it -> !feeds.contains(it) && !isRetired.test(it)).toList(),
        // Its mark would not show that a feed is old: a jar that was rolled back leaves one too.
        feeds.stream().filter(it -> !published.contains(it)),
        feed -> isChecked.test(feed + FEED_MARK));
  }

  private static void requireNoRename(
      List<String> lost, Stream<String> unstored, Predicate<String> isChecked) {
    if (lost.isEmpty()) {
      return;
    }
    List<String> empty = unstored.toList();
    if (!empty.isEmpty() && !Stream.concat(lost.stream(), empty.stream()).allMatch(isChecked)) {
      throw new SchemaConflictException(
          "the object has stored %s, which this jar neither declares nor retires, and may have renamed to %s"
              .formatted(lost, empty));
    }
  }

  private boolean isOfADeclaredFeed(Name name) {
    return name.feed().filter(feeds::contains).isPresent();
  }

  private static boolean isMarked(Name name, List<Name> stored) {
    return name.feed()
        .filter(it -> stored.contains(new Name(Part.CELL, it + FEED_MARK)))
        .isPresent();
  }

  /**
   * Returns whether a feed has stored this. Earlier builds left no marks, but only a last writer,
   * and a version once the feed had published.
   */
  private boolean isAFeeds(Name name, List<Name> stored, ObjectState state, Life life) {
    if (name.feed().isEmpty()) {
      return false;
    }
    return isMarked(name, stored)
        || (isOfADeclaredFeed(name)
            && stored.stream().anyMatch(it -> it.name.startsWith("#"))
            && stored.stream().noneMatch(it -> it.name.endsWith(FEED_MARK)))
        || state.get(life.feedVersions().name(name.feed().orElseThrow())) != null;
  }

  private static Stream<Name> onlyIn(List<Name> these, List<Name> others) {
    return these.stream()
        .filter(it -> !others.contains(it) && !NOT_AN_AUTHORS.matcher(it.name).matches());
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
