package dev.holdfast.runtime.codec;

import dev.holdfast.runtime.codec.Trees.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a write after which it is not certain where a stored record's unknown components belong.
 * There are three such cases.
 *
 * <ul>
 *   <li>The record is gone, and one of its class was built that continues nothing. That may be the
 *       same thing changed, or another thing.
 *   <li>The record is now somewhere else, and one that was built is in its place. That may be its
 *       next state, or its successor.
 *   <li>The record is now somewhere else, and one of its class was built that continues nothing, as
 *       when an element of a list is changed and its old state is kept beside the list.
 * </ul>
 */
final class MergeCheck {
  /** A stored record, compared by all that it holds, since each read makes another tree of it. */
  private record Stored(RecordType type, List<String> unknown, Object content) {
    static Stored of(RecordType type, Fields fields) {
      return new Stored(type, fields.unknownTo(type), Trees.visible(fields.type, fields));
    }
  }

  private record Located(Path path, Stored stored) {}

  /** How many more of each record the old value has than the new value continues. */
  private final Map<Stored, Integer> surplus = new HashMap<>();

  /** Like {@link #surplus}, but counted for each path, so that it shows a move. */
  private final Map<Located, Integer> departures = new HashMap<>();

  private final Set<Stored> overwritten = new HashSet<>();
  private final Set<RecordType> builtAfresh = new HashSet<>();

  private MergeCheck() {}

  /** Both values are trees, and {@link Merge} has given the records of {@code next} sources. */
  static void requireCertain(ValueType type, Object next, Object previous, String place) {
    var check = new MergeCheck();
    Trees.forEachRecordAt(type, previous, Path.ROOT, check::countPrevious);
    Trees.forEachRecordAt(type, next, Path.ROOT, check::countNext);
    check.surplus.forEach((stored, count) -> {
      if (count > 0 && check.builtAfresh.contains(stored.type)) {
        throw refusal(
            place,
            stored,
            "drops it and adds one that was built, which may or may not be the same thing",
            "If it is, keep such records in a Map, each under a key that does not change. If it is"
                + " not, remove the one and add the other in two writes");
      } else if (count < 0 && check.overwritten.contains(stored)) {
        throw refusal(
            place,
            stored,
            "moves it and puts one that was built in its place, which may or may not continue it",
            "If it does, overwrite it in one write and add the old one in the next. If it does"
                + " not, move it in one write and fill its place in the next");
      }
    });
    check.departures.forEach((from, count) -> {
      if (count > 0 && check.builtAfresh.contains(from.stored.type)) {
        throw refusal(
            place,
            from.stored,
            "moves it and adds one that was built, which may or may not be its next state",
            "If it is, keep such records in a Map, each under a key that does not change. If it is"
                + " not, move the one and add the other in two writes");
      }
    });
  }

  private void countPrevious(Path path, RecordType type, Fields record) {
    if (!record.unknownTo(type).isEmpty()) {
      var stored = Stored.of(type, record);
      surplus.merge(stored, 1, Integer::sum);
      departures.merge(new Located(path, stored), 1, Integer::sum);
    }
  }

  private void countNext(Path path, RecordType type, Fields record) {
    if (record.source == null) {
      builtAfresh.add(type);
    } else if (!record.source.unknownTo(type).isEmpty()) {
      var stored = Stored.of(type, record.source);
      surplus.merge(stored, -1, Integer::sum);
      departures.merge(new Located(path, stored), -1, Integer::sum);
      if (!record.wasRead) {
        overwritten.add(stored);
      }
    }
  }

  private static SchemaConflictException refusal(
      String place, Stored stored, String doubt, String remedy) {
    return new SchemaConflictException(
        """
        a record in %s has the components %s, which this jar's %s lacks. This write %s, so nothing \
        was written. %s. Or run a jar that has the components. To give them up, write with replace \
        or, if they were removed for good, name them in @Retired\
        """
            .formatted(place, stored.unknown, stored.type.javaClass().name(), doubt, remedy));
  }
}
