package dev.holdfast.runtime.upgrade;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that any jar has declared on some cluster's data. Nothing is migrated, so the oldest jar's
 * values may still be there. It only grows, and so two copies of it can always be merged.
 */
public final class SchemaHistory {
  /** The history of a cluster on which nothing has run. */
  public static final SchemaHistory EMPTY = new SchemaHistory(List.of(), List.of(), List.of());

  /** The fingerprints of the jars that have been admitted. */
  private final Set<String> jars;

  private final Set<Declaration> declarations;

  /** The routes that have run together. Which one took a request depends on those beside it. */
  private final Set<List<Declaration>> routeTables;

  private SchemaHistory(
      List<String> jars, List<Declaration> declarations, List<List<Declaration>> routeTables) {
    this.jars = new LinkedHashSet<>(jars);
    this.declarations = new LinkedHashSet<>(declarations);
    this.routeTables = new LinkedHashSet<>(routeTables);
  }

  /** Reads what {@link #encode} wrote. */
  public static SchemaHistory decode(byte[] bytes) {
    var in = new Decoder(bytes);
    List<String> jars = in.list(Decoder::text);
    List<Declaration> all = in.list(Declaration::read);
    return new SchemaHistory(jars, all, in.list(_ -> in.list(_ -> at(in.count(), all))));
  }

  /** Returns the history's binary form. */
  public byte[] encode() {
    var out = new Encoder();
    List<Declaration> all = List.copyOf(declarations);
    return out.list(jars, (jar, _) -> out.text(jar))
        .list(declarations, Declaration::write)
        .list(routeTables, (routes, _) -> out.list(routes, (it, _) -> out.number(all.indexOf(it))))
        .toBytes();
  }

  /**
   * Returns this history with one more jar. A jar that has run before is always admitted, so that a
   * node can restart in the middle of an upgrade, and an upgrade can be rolled back.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public SchemaHistory admit(JarSchema jar) {
    if (jars.contains(jar.fingerprint())) {
      return this;
    }
    List<String> conflicts = jar.conflictsFollowing(declarations, routeTables);
    if (!conflicts.isEmpty()) {
      throw new IllegalArgumentException(
          "this jar cannot safely use what earlier jars have stored:\n  "
              + String.join("\n  ", conflicts));
    }
    return merge(
        new SchemaHistory(List.of(jar.fingerprint()), jar.declarations(), List.of(jar.routes())));
  }

  /** Returns a history of all that is in either. */
  public SchemaHistory merge(SchemaHistory other) {
    return new SchemaHistory(
        Stream.concat(jars.stream(), other.jars.stream()).toList(),
        Stream.concat(declarations.stream(), other.declarations.stream()).toList(),
        Stream.concat(routeTables.stream(), other.routeTables.stream()).toList());
  }

  private static Declaration at(int index, List<Declaration> all) {
    if (index >= all.size()) {
      throw new MalformedException("a table of routes names an unknown declaration");
    }
    return all.get(index);
  }
}
