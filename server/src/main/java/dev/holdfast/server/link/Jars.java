package dev.holdfast.server.link;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The application's jars, by their fingerprints. A node speaks only to a peer whose jar its own
 * disk remembers, and takes a frame only once it has saved all that the sender had. Otherwise what
 * a jar stored could outlast every note of what it had declared.
 *
 * @param own the jar that this node runs
 * @param isRemembered must not block
 * @param saved what this node's disk remembers: the same instance, until that changes
 */
public record Jars(
    String own, Predicate<String> isRemembered, Supplier<History> saved, Saver saver) {
  /** For nodes whose data no other jar will ever meet. */
  public static final Jars ANY = new Jars("", _ -> true, () -> History.NONE, _ -> {});

  /** Some jars, and what they have declared, which the links do not read. */
  public record History(List<String> jars, byte[] encoded) {
    public static final History NONE = new History(List.of(), new byte[0]);
  }

  /** Adds a peer's history to this node's disk. It blocks. */
  public interface Saver {
    void save(byte[] encoded) throws IOException;
  }
}
