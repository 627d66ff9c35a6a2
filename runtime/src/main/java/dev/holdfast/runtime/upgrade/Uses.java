package dev.holdfast.runtime.upgrade;

import dev.holdfast.runtime.upgrade.Declaration.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which of a jar's names are timers and which sockets, and which are {@code calls} and which an
 * {@code httpCaller}. Each pair makes the same declaration, and a jar's fingerprint must stay what
 * it was, so the history keeps the difference in notes.
 */
final class Uses {
  /** Stored by name. */
  enum Use {
    TIMERS("timers"),
    SOCKETS("sockets"),
    CALLS("calls"),
    HTTP_CALLER("httpCaller");

    private final String method;

    Use(String method) {
      this.method = method;
    }
  }

  private final SortedSet<String> own = new TreeSet<>();

  /** The notes that the jar may not follow, each with the reason. */
  private final Map<String, String> barred = new TreeMap<>();

  void add(String name, Use use) {
    own.add(name + " " + use);
  }

  /** Adds a use that could not finish the work which another has left under that name. */
  void add(String name, Use use, Use mayNotFollow) {
    add(name, use);
    barred.put(
        name + " " + mayNotFollow,
        "It declares %s with %s, where an earlier jar had %s. Choose a new name, and retire this one."
            .formatted(name, use.method, mayNotFollow.method));
  }

  /** If a fingerprint has run with unknown uses, none is noted, lest it pass for the only one. */
  Stream<Declaration> notes(Collection<Declaration> history, String fingerprint, boolean hasRun) {
    boolean knowsAll = !hasRun || notesIn(history).anyMatch(it -> it.startsWith(fingerprint));
    Stream<String> variant =
        knowsAll && !own.isEmpty() ? Stream.of(variantOf(fingerprint)) : Stream.empty();
    return Stream.concat(own.stream(), variant)
        .map(it -> new Declaration(Kind.NOTE, it, List.of()));
  }

  /** Returns whether the jars that are known to have run with this fingerprint had other uses. */
  boolean areNewTo(Collection<Declaration> history, String fingerprint) {
    List<String> variants = notesIn(history).filter(it -> it.startsWith(fingerprint)).toList();
    return !variants.isEmpty() && !variants.contains(variantOf(fingerprint));
  }

  List<String> conflictsFollowing(Collection<Declaration> history) {
    return notesIn(history).filter(barred::containsKey).map(barred::get).toList();
  }

  /** The same, unless each of its own uses has been noted too. */
  List<String> unprovedAfter(Collection<Declaration> history) {
    return notesIn(history).toList().containsAll(own) ? List.of() : conflictsFollowing(history);
  }

  private String variantOf(String fingerprint) {
    return fingerprint + " " + Integer.toHexString(String.join(",", own).hashCode());
  }

  private static Stream<String> notesIn(Collection<Declaration> history) {
    return history.stream().filter(it -> it.kind() == Kind.NOTE).map(Declaration::name);
  }
}
