package dev.holdfast.runtime.state;

import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.runtime.app.FormerNames;
import dev.holdfast.runtime.state.Catalog.Lag;
import dev.holdfast.runtime.state.Catalog.Move;
import dev.holdfast.runtime.state.StateName.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an instance from using a cell, a map or a feed whose data is now under another name. It
 * compares what the instance declares with the object's {@link Catalog}, and keeps that up to date.
 *
 * <p>It belongs to one instance, which is discarded when its turn is rolled back.
 */
public final class RenameGuard {
  private final ObjectState state;
  private final Life life;
  private final FormerNames former;
  private final List<StateName> declared;
  private final List<Move> copied;
  private final List<Move> moves = new ArrayList<>();

  /**
   * By their prefixes: the names whose next write may change the catalog. Null until it is read.
   */
  private @Nullable List<Map.Entry<Key, StateName>> unrecorded;

  /** Makes the guard of an instance whose constructor has returned. */
  public RenameGuard(StateNames names, FormerNames former, ObjectState state, Life life) {
    this.state = state;
    this.life = life;
    this.former = former;
    declared = names.declared;
    copied = names.copied;
    for (StateName name : declared) {
      former.movedTo(name.name()).forEach(from -> moves.add(new Move(from, name)));
    }
    moves.removeIf(move -> declared.stream().anyMatch(move::isFrom));
  }

  /**
   * Checks an object that has just been loaded.
   *
   * @throws SchemaConflictException if it must wait for another jar
   */
  public void requireNoRename() {
    Catalog catalog = Catalog.read(state, life);
    Set<StateName> known = catalog.names();
    catalog.moves.forEach(this::requireUndeclared);
    catalog.lags.forEach(this::requireHarmless);
    for (StateName name : known) {
      if (!declared.contains(name) && isOwnState(name, known)) {
        requireAccountedFor(name, catalog);
      }
    }
    for (StateName name : declared) {
      if (name.feed().isPresent()) {
        requireOneUse(name, known);
      }
    }
    unrecorded = unrecordedIn(catalog);
  }

  /** Ends a turn that wrote. */
  public void endTurn() {
    recordWrites();
    if (!copied.isEmpty()) {
      recordCopies();
      copied.clear();
    }
  }

  private void recordCopies() {
    Catalog catalog = Catalog.read(state, life);
    boolean changed = false;
    for (Move copy : copied) {
      changed |= recordCopy(copy, catalog);
      // What had moved to the source has gone with it, and this jar cannot name that in a mark.
      for (Move earlier : moves) {
        if (copy.isFrom(earlier.to())) {
          changed |= recordCopy(new Move(earlier.from(), copy.to()), catalog);
        }
      }
    }
    if (changed) {
      catalog.write(state, life);
    }
  }

  private static boolean recordCopy(Move copy, Catalog catalog) {
    boolean wasBehind =
        catalog.lags.removeIf(it -> it.behind().equals(copy.to()) && copy.isFrom(it.ahead()));
    return catalog.written.addAll(List.of(copy.to(), copy.mark())) || wasBehind;
  }

  /** Only an instance's first write of a name can change the catalog. */
  private void recordWrites() {
    if (unrecorded == null) {
      unrecorded = unrecordedIn(Catalog.read(state, life));
    }
    for (int i = 0; i < unrecorded.size(); i++) {
      if (state.hasWritesUnder(unrecorded.get(i).getKey())) {
        recordFirstWrites(unrecorded);
        return;
      }
    }
  }

  private void recordFirstWrites(List<Map.Entry<Key, StateName>> candidates) {
    var written = new ArrayList<StateName>();
    for (Map.Entry<Key, StateName> name : candidates) {
      if (state.hasWritesUnder(name.getKey())) {
        written.add(name.getValue());
      }
    }
    Catalog catalog = Catalog.read(state, life);
    // Otherwise each removal from an object that never held anything would leave a row for good.
    if (catalog.names().isEmpty() && !life.isFilledIn(state)) {
      return;
    }
    candidates.removeIf(it -> written.contains(it.getValue()));
    boolean changed = catalog.written.addAll(written);
    written.forEach(catalog.inherited::remove);
    for (StateName name : written) {
      changed |= catchUp(name, catalog);
    }
    for (Move move : moves) {
      changed |= written.contains(move.to()) && catalog.moves.add(move);
    }
    changed |= catalog.lags.addAll(lagsBehind(written, catalog.names()));
    if (changed) {
      catalog.write(state, life);
    }
  }

  /**
   * Ends the lags of a name that has been written, and returns whether that changed the catalog. A
   * map stays behind until it is marked as copied. That holds up only a move to it, since a jar
   * that uses it has now vouched for it.
   */
  private static boolean catchUp(StateName name, Catalog catalog) {
    if (catalog.lags.isEmpty()) {
      return false;
    }
    List<Lag> before = catalog.lags.stream().filter(lag -> lag.behind().equals(name)).toList();
    boolean isWhole = name.kind() != Kind.MAP;
    List<Lag> after =
        isWhole ? List.of() : before.stream().map(lag -> new Lag(name, lag.ahead(), true)).toList();
    before.forEach(catalog.lags::remove);
    catalog.lags.addAll(after);
    return !after.equals(before);
  }

  private List<Map.Entry<Key, StateName>> unrecordedIn(Catalog catalog) {
    // Usually no other jar has had other names, so writing a name again records nothing.
    boolean isSettled =
        moves.isEmpty() && catalog.lags.isEmpty() && declared.containsAll(catalog.names());
    var names = new TreeMap<Key, StateName>();
    for (StateName name : declared) {
      if (!isSettled || !catalog.written.contains(name)) {
        names.put(name.prefix(), name);
      }
    }
    return new ArrayList<>(names.entrySet());
  }

  private List<Lag> lagsBehind(List<StateName> written, Set<StateName> known) {
    var lags = new ArrayList<Lag>();
    for (StateName lacked : known) {
      if (!declared.contains(lacked) && isOwnState(lacked, known)) {
        written.stream()
            .filter(it -> it.mayReplace(lacked) && isOwnState(it, known))
            .forEach(it -> lags.add(new Lag(lacked, it, isExplained(lacked))));
      }
    }
    return lags;
  }

  private void requireUndeclared(Move move) {
    if (declared.stream().anyMatch(move::isFrom)) {
      throw new SchemaConflictException(
          "this jar declares %s, which another has moved to %s".formatted(move.from(), move.to()));
    }
  }

  /** A jar that has both names decides for itself which to believe. */
  private void requireHarmless(Lag lag) {
    if (!declared.contains(lag.behind()) || declared.contains(lag.ahead())) {
      return;
    }
    if (moves.contains(new Move(lag.ahead().name(), lag.behind()))) {
      throw new SchemaConflictException(
          "%s has changed since it was copied to %s".formatted(lag.ahead(), lag.behind()));
    }
    if (!lag.explained() && !isExplained(lag.ahead())) {
      throw new SchemaConflictException(
          "%s may be out of date: a jar without it wrote %s, which this jar neither declares nor retires"
              .formatted(lag.behind(), lag.ahead()));
    }
  }

  private void requireAccountedFor(StateName lacked, Catalog catalog) {
    for (Move move : moves) {
      if (move.isFrom(lacked) && !catalog.names().contains(move.to()) && holdsData(lacked)) {
        throw new SchemaConflictException(
            "%s has not been copied to %s".formatted(lacked, move.to()));
      }
      if (move.isFrom(lacked) && lacksMark(move, catalog)) {
        throw new SchemaConflictException(
            """
            %s may not all be in %s. A jar with both must finish the copy, and call \
            markCopiedFrom("%s"). If every object's copy is known to be whole, call app.retired \
            instead of app.moved\
            """
                .formatted(lacked, move.to(), move.from()));
      }
    }
    if (!isExplained(lacked) && mayBeRenamed(lacked, catalog) && holdsData(lacked)) {
      throw new SchemaConflictException(
          "the object has stored %s, which this jar neither declares nor retires, and may have renamed"
              .formatted(lacked));
    }
  }

  /** Once a move has taken effect, no jar may declare its source, so none could mark it. */
  private static boolean lacksMark(Move move, Catalog catalog) {
    return move.to().kind() == Kind.MAP
        && catalog.names().contains(move.to())
        && !catalog.written.contains(move.mark())
        && catalog.moves.stream()
            .noneMatch(it -> it.from().equals(move.from()) && it.to().mayReplace(move.to()));
  }

  private void requireOneUse(StateName name, Set<StateName> known) {
    boolean clashes =
        isOfADeclaredFeed(name)
            ? known.contains(name)
                && isOwnState(name, known)
                && !former.isRetired(name.name())
                && holdsData(name)
            : isMarked(name, known);
    if (clashes) {
      throw new SchemaConflictException(
          "%s is the name both of a cell or a map and of a feed's part".formatted(name.name()));
    }
  }

  /**
   * A jar that lacks a checked name without a word is older than that name, or it would have been
   * refused. Earlier releases also let a jar lack any name, as long as none of its own was empty.
   */
  private boolean mayBeRenamed(StateName lacked, Catalog catalog) {
    List<StateName> heirs =
        declared.stream().filter(it -> it.mayReplace(lacked) && !isOfADeclaredFeed(it)).toList();
    List<StateName> empty = heirs.stream().filter(it -> !catalog.names().contains(it)).toList();
    if (isChecked(lacked)) {
      return !empty.stream().allMatch(this::isChecked);
    }
    return !(catalog.written.contains(lacked) ? heirs : empty).isEmpty();
  }

  private boolean isExplained(StateName lacked) {
    return former.isRetired(lacked.name()) || moves.stream().anyMatch(it -> it.isFrom(lacked));
  }

  private boolean isChecked(StateName name) {
    return former.isChecked(name.name() + (name.kind() == Kind.FEED ? StateNames.FEED_MARK : ""));
  }

  /** This scans the store, so it is asked last, when the object would otherwise have to wait. */
  private boolean holdsData(StateName name) {
    return state.hasAnyUnder(name.prefix());
  }

  private boolean isOwnState(StateName name, Set<StateName> known) {
    return name.isAnAuthors() && !isAFeedsPart(name, known);
  }

  /** Earlier builds left no marks, but only a last writer, and a version once a feed published. */
  private boolean isAFeedsPart(StateName name, Set<StateName> known) {
    return isMarked(name, known)
        || name.feed().filter(it -> known.contains(new StateName(Kind.FEED, it))).isPresent()
        || (isOfADeclaredFeed(name)
            && known.stream().anyMatch(it -> it.name().startsWith("#"))
            && known.stream().noneMatch(it -> it.name().endsWith(StateNames.FEED_MARK)));
  }

  private boolean isOfADeclaredFeed(StateName name) {
    return name.feed().filter(it -> declared.contains(new StateName(Kind.FEED, it))).isPresent();
  }

  private static boolean isMarked(StateName name, Set<StateName> known) {
    return name.feed().map(StateName::markOf).filter(known::contains).isPresent();
  }
}
