package dev.holdfast.runtime.upgrade;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * What shows that an earlier release let a jar remove components without retiring them. A jar that
 * is merely older than a component lacks it too, and must go on waiting for values that hold it.
 *
 * @param lastJars the newest jar, if an earlier release admitted it
 */
record EarlierRemovals(List<String> lastJars, List<Removal> removals) {
  static final EarlierRemovals NONE = new EarlierRemovals(List.of(), List.of());

  /** A declaration as its jar makes it, and as it would be with its removed components retired. */
  record Removal(Declaration declared, Declaration amended) {}

  /** Takes a history of an earlier release, whose declarations are in the order of admission. */
  static EarlierRemovals foundIn(List<String> jars, List<Declaration> declarations) {
    var removals = new ArrayList<Removal>();
    for (Declaration declared : declarations) {
      List<Declaration> versions = versionsOf(declared, declarations);
      Declaration amended =
          declared.retiring(versions.subList(0, versions.indexOf(declared)), versions.getLast());
      if (!amended.equals(declared)) {
        removals.add(new Removal(declared, amended));
      }
    }
    return new EarlierRemovals(jars.isEmpty() ? List.of() : List.of(jars.getLast()), removals);
  }

  static EarlierRemovals read(Decoder in) {
    return new EarlierRemovals(
        in.list(Decoder::text),
        in.list(_ -> new Removal(Declaration.read(in), Declaration.read(in))));
  }

  void write(Encoder out) {
    out.list(lastJars, (jar, _) -> out.text(jar));
    out.list(
        removals,
        (removal, _) -> {
          removal.declared.write(out);
          removal.amended.write(out);
        });
  }

  /**
   * Adds the removals of a history's newest jar. Some releases kept only the version that still had
   * the component. But no jar came after this one, so it has removed whatever it lacks.
   */
  EarlierRemovals withThoseOfNewest(JarSchema jar, Collection<Declaration> history) {
    if (!lastJars.contains(jar.fingerprint())) {
      return this;
    }
    List<Removal> found =
        jar.declarations().stream()
            .map(it -> new Removal(it, it.retiring(versionsOf(it, history), it)))
            .filter(it -> !it.amended.equals(it.declared))
            .toList();
    return merge(new EarlierRemovals(List.of(), found));
  }

  /** Forgets a last jar that another has followed in {@code jars}. */
  EarlierRemovals within(SequencedSet<String> jars) {
    return new EarlierRemovals(
        lastJars.stream().filter(it -> !jars.isEmpty() && it.equals(jars.getLast())).toList(),
        removals);
  }

  Optional<Declaration> amendmentOf(Declaration declared) {
    return removals.stream()
        .filter(it -> it.declared.equals(declared))
        .map(Removal::amended)
        .reduce((one, other) -> one.retiring(List.of(other), one));
  }

  EarlierRemovals merge(EarlierRemovals other) {
    return new EarlierRemovals(
        Stream.concat(lastJars.stream(), other.lastJars.stream()).distinct().toList(),
        Stream.concat(removals.stream(), other.removals.stream()).distinct().toList());
  }

  private static List<Declaration> versionsOf(Declaration one, Collection<Declaration> all) {
    return all.stream().filter(one::isVersionOf).toList();
  }
}
