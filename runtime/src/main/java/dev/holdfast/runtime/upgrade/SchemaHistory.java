package dev.holdfast.runtime.upgrade;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that any jar has declared on some cluster's data. Nothing is migrated, so the oldest jar's
 * values may still be there. It only grows, and so two copies of it can always be merged.
 */
public final class SchemaHistory {
  /** The history of a cluster on which nothing has run. */
  public static final SchemaHistory EMPTY = new SchemaHistory(List.of(), List.of());

  /** The fingerprints of the jars that have been admitted. */
  private final Set<String> jars;

  private final Set<Declaration> declarations;

  private SchemaHistory(List<String> jars, List<Declaration> declarations) {
    this.jars = new LinkedHashSet<>(jars);
    this.declarations = new LinkedHashSet<>(declarations);
  }

  /** Reads what {@link #encode} wrote. */
  public static SchemaHistory decode(byte[] bytes) {
    var in = new Decoder(bytes);
    return new SchemaHistory(in.list(Decoder::text), in.list(Declaration::read));
  }

  /** Returns the history's binary form. */
  public byte[] encode() {
    var out = new Encoder();
    return out.list(jars, (jar, _) -> out.text(jar))
        .list(declarations, Declaration::write)
        .toBytes();
  }

  /**
   * Returns this history with one more jar. A jar that has run before is always admitted, so that a
   * node can restart in the middle of an upgrade, and an upgrade can be rolled back.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public SchemaHistory admit(JarSchema jar) {
    List<String> conflicts =
        jars.contains(jar.fingerprint()) ? List.of() : jar.conflictsFollowing(declarations);
    if (!conflicts.isEmpty()) {
      throw new IllegalArgumentException(
          "this jar cannot safely use what earlier jars have stored:\n  "
              + String.join("\n  ", conflicts));
    }
    return merge(new SchemaHistory(List.of(jar.fingerprint()), jar.declarations()));
  }

  /** Returns the types that some jar's constructor threw for, so that names may be missing here. */
  public Set<String> partlyCheckedTypes() {
    return declarations.stream()
        .filter(it -> it.kind() == Declaration.Kind.UNFINISHED)
        .map(Declaration::name)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns a history of all that is in either. */
  public SchemaHistory merge(SchemaHistory other) {
    return new SchemaHistory(
        Stream.concat(jars.stream(), other.jars.stream()).toList(),
        Stream.concat(declarations.stream(), other.declarations.stream()).toList());
  }
}
