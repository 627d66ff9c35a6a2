package dev.holdfast.runtime.upgrade;

import dev.holdfast.codec.RemovedComponents;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.state.StateNames;
import java.util.ArrayList;
import java.util.List;

/**
 * Something that a jar declares under a name, and that outlives the jar.
 *
 * @param name that of a type or a destination, or else {@code type/name}
 * @param schemas one for each of its kind's parts
 */
public record Declaration(Kind kind, String name, List<Schema> schemas) {
  /** Stored by position. */
  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  public enum Kind {
    TYPE("type"),
    DESTINATION("destination"),
    CELL("cell", "value"),
    MAP("map", "key", "value"),
    TIMERS("timer family"),
    CALLS("kind of call", "request", "answer"),
    MESSAGE("message", "value"),
    QUESTION("question", "question", "answer"),
    ASKER("asker", "question", "answer"),
    FEED("feed", "view", "change"),
    ROUTE("route"),
    /** A type whose constructor threw, and so may declare more than is recorded. */
    UNFINISHED("type"),
    /** One of a jar's {@link Uses}. Earlier releases wrote other notes, and keep any unread. */
    NOTE("note");

    private final String noun;
    private final List<String> parts;

    Kind(String noun, String... parts) {
      this.noun = noun;
      this.parts = List.of(parts);
    }

    /** A feed's state is its version, from which an application may make its ids. */
    boolean isState() {
      return this == CELL || this == MAP || this == FEED;
    }
  }

  public static Declaration read(Decoder in) {
    return new Declaration(in.choice(Kind.values()), in.text(), in.list(Schema::read));
  }

  public void write(Encoder out) {
    out.choice(kind).text(name).list(schemas, Schema::write);
  }

  /** Returns the name of the type of object that declares it, or else its own. */
  public String type() {
    return name.contains("/") ? name.substring(0, name.indexOf('/')) : name;
  }

  public boolean isVersionOf(Declaration other) {
    return kind == other.kind && name.equals(other.name);
  }

  /** Returns why this may not follow an earlier version of itself. */
  List<String> conflictsFollowing(Declaration earlier) {
    var conflicts = new ArrayList<String>();
    for (int i = 0; i < schemas.size(); i++) {
      for (String why :
          schemas.get(i).conflictsFollowing(earlier.schemas.get(i), kind.parts.get(i))) {
        conflicts.add("In " + describe() + ", " + why + ".");
      }
    }
    return conflicts;
  }

  /** Returns what may be stored under this that a jar with an earlier version cannot read. */
  List<String> noveltiesSince(Declaration earlier) {
    var novelties = new ArrayList<String>();
    for (int i = 0; i < schemas.size(); i++) {
      for (String what : schemas.get(i).noveltiesSince(earlier.schemas.get(i), kind.parts.get(i))) {
        novelties.add("anything in " + describe() + " " + what);
      }
    }
    return novelties;
  }

  /** Returns whether every jar that may follow this may also follow {@code earlier}. */
  boolean supersedes(Declaration earlier) {
    return isVersionOf(earlier) && (equals(earlier) || conflictsFollowing(earlier).isEmpty());
  }

  /** Returns this with all that it and {@code latest} have lost of earlier versions retired. */
  Declaration retiring(List<Declaration> earlier, Declaration latest) {
    var amended = new ArrayList<>(schemas);
    for (Declaration was : earlier) {
      for (int i = 0; i < amended.size(); i++) {
        amended.set(
            i,
            RemovedComponents.retiredIn(amended.get(i), was.schemas.get(i), latest.schemas.get(i)));
      }
    }
    return new Declaration(kind, name, amended);
  }

  /** Has the classes of a running jar's declaration retire all that {@code amended} does. */
  void retireInClasses(Declaration amended) {
    for (int i = 0; i < schemas.size(); i++) {
      RemovedComponents.retireInClasses(schemas.get(i), amended.schemas.get(i));
    }
  }

  /** Returns whether data can move to this from {@code other}. A feed replaces only a feed. */
  boolean mayReplace(Declaration other) {
    return kind.isState()
        && other.kind.isState()
        && type().equals(other.type())
        && (kind == Kind.FEED) == (other.kind == Kind.FEED);
  }

  /** Returns its name without that of its type. */
  String ownName() {
    return name.substring(name.indexOf('/') + 1);
  }

  /** Returns its name among all state. A feed may have the name of a cell or a map. */
  String stateName() {
    return kind == Kind.FEED ? name + StateNames.FEED_MARK : name;
  }

  public String describe() {
    return "the " + kind.noun + " " + name;
  }
}
