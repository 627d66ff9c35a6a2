package dev.holdfast.runtime.upgrade;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that any jar has declared on some cluster's data. Nothing is migrated, so the oldest jar's
 * values may still be there. It forgets only a version that a later one supersedes, and so two
 * copies of it can always be merged.
 */
public final class SchemaHistory {
  /** The history of a cluster on which nothing has run. */
  public static final SchemaHistory EMPTY =
      new SchemaHistory(List.of(), List.of(), EarlierRemovals.NONE);

  /** The fingerprints of the jars that have been admitted. */
  private final SequencedSet<String> jars;

  private final Set<Declaration> declarations;
  private final Set<String> checkedState;
  private final EarlierRemovals removals;

  private SchemaHistory(
      List<String> jars, List<Declaration> declarations, EarlierRemovals removals) {
    this.jars = new LinkedHashSet<>(jars);
    this.removals = removals.within(this.jars);
    this.declarations = latestOf(declarations);
    Set<String> unfinished =
        namesOf(declarations.stream().filter(it -> it.kind() == Declaration.Kind.UNFINISHED));
    checkedState =
        namesOf(
            declarations.stream()
                .filter(it -> it.kind().isState() && !unfinished.contains(it.type())));
  }

  /** Returns one that holds only these. */
  public static SchemaHistory of(List<Declaration> declarations) {
    return new SchemaHistory(List.of(), declarations, EarlierRemovals.NONE);
  }

  /** Reads what {@link #encode} wrote, or the shorter form of an earlier release. */
  public static SchemaHistory decode(byte[] bytes) {
    var in = new Decoder(bytes);
    List<String> jars = in.list(Decoder::text);
    List<Declaration> declarations = in.list(Declaration::read);
    return new SchemaHistory(
        jars,
        declarations,
        in.hasMore() ? EarlierRemovals.read(in) : EarlierRemovals.foundIn(jars, declarations));
  }

  /** Returns the history's binary form. */
  public byte[] encode() {
    var out = new Encoder();
    out.list(jars, (jar, _) -> out.text(jar)).list(declarations, Declaration::write);
    removals.write(out);
    return out.toBytes();
  }

  /**
   * Returns this history with one more jar. A jar that has run before is admitted, so that a node
   * can restart in the middle of an upgrade, and an upgrade can be rolled back. Only the objects
   * that it would misread then wait. But no setting may switch a destination off.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public SchemaHistory admit(JarSchema jar) {
    String fingerprint = jar.fingerprint();
    List<Declaration> declared =
        Stream.concat(
                jar.declarations().stream(),
                jar.uses().notes(declarations, fingerprint, has(fingerprint)))
            .toList();
    var own = new SchemaHistory(List.of(fingerprint), declared, jar.removals());
    boolean hasRun = has(fingerprint) && !jar.uses().areNewTo(declarations, fingerprint);
    boolean isTrusted = hasRun && !jar.hasSwitchedOffAnyOf(declarations);
    List<String> conflicts = isTrusted ? List.of() : jar.conflictsFollowing(declarations);
    if (!conflicts.isEmpty()) {
      throw new IllegalArgumentException(
          "this jar cannot safely use what earlier jars have stored:\n  "
              + String.join("\n  ", conflicts));
    }
    return merge(own);
  }

  /**
   * 0.1.0 noted no uses, so a jar with a new one can pass for a jar that ran then. A start must
   * believe it, since it may be the only way back. A deploy need not.
   *
   * @return why only restarts may bring this jar, in a sentence that lacks its subject
   */
  public Optional<String> whyRestartsFor(JarSchema jar) {
    return jar.uses().unprovedAfter(declarations).stream()
        .findFirst()
        .map(conflict ->
            "may not be deployed. "
                + conflict
                + " If this very jar ran under 0.1.0, restart the nodes in turn on it");
  }

  /** Returns the latest version of all that its jars have declared. */
  public List<Declaration> declarations() {
    return List.copyOf(declarations);
  }

  /** Returns the fingerprints of the jars that have been admitted. */
  public List<String> jars() {
    return List.copyOf(jars);
  }

  /** Returns whether the jar with this fingerprint has been admitted. */
  public boolean has(String fingerprint) {
    return jars.contains(fingerprint);
  }

  /**
   * Returns whether some state, by its {@link Declaration#stateName}, has been compared between all
   * jars. It has not if no jar declared it to the check, or if some jar's constructor of that type
   * threw.
   */
  public boolean hasChecked(String state) {
    return checkedState.contains(state);
  }

  /** Returns a history of all that is in either. */
  public SchemaHistory merge(SchemaHistory other) {
    return new SchemaHistory(
        Stream.concat(jars.stream(), other.jars.stream()).toList(),
        Stream.concat(declarations.stream(), other.declarations.stream()).toList(),
        removals.merge(other.removals));
  }

  EarlierRemovals removalsFor(JarSchema jar) {
    return removals.withThoseOfNewest(jar, declarations);
  }

  /** The history has to fit into one record of the coordinator, however many jars have run. */
  private static Set<Declaration> latestOf(List<Declaration> all) {
    var latest = new LinkedHashSet<Declaration>();
    var byName = new HashMap<String, List<Declaration>>();
    for (Declaration next : all) {
      List<Declaration> namesakes = byName.computeIfAbsent(next.name(), _ -> new ArrayList<>());
      if (namesakes.stream().noneMatch(it -> it.supersedes(next))) {
        namesakes.removeIf(it -> next.supersedes(it) && latest.remove(it));
        namesakes.add(next);
        latest.add(next);
      }
    }
    return latest;
  }

  private static Set<String> namesOf(Stream<Declaration> declarations) {
    return declarations.map(Declaration::stateName).collect(Collectors.toUnmodifiableSet());
  }
}
