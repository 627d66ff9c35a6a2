package dev.holdfast.server.link;

import java.util.function.Predicate;

/**
 * The application's jars, by their fingerprints. A node speaks only to a peer whose jar its own
 * disk remembers. Otherwise what that jar stored could outlast every note of what it had declared.
 *
 * @param own the jar that this node runs
 * @param isRemembered must not block
 */
public record Jars(String own, Predicate<String> isRemembered) {
  /** For nodes whose data no other jar will ever meet. */
  public static final Jars ANY = new Jars("", _ -> true);
}
