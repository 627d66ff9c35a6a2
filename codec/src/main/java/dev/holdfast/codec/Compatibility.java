package dev.holdfast.codec;

import dev.holdfast.codec.RecordType.Component;
import dev.holdfast.codec.ValueType.ListOf;
import dev.holdfast.codec.ValueType.MapOf;
import dev.holdfast.codec.ValueType.OptionalOf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rule for change. Components are matched by name, and each must keep its type. A later jar
 * must retire each component that it has lost, must keep a retired name retired, and must keep the
 * components of a map's keys as they are. So what may follow one jar may follow all that this one
 * could.
 *
 * <p>A read goes in either direction, so it objects only to what could be misread: another type, or
 * what may be a rename. {@link ValueSurvey} then looks at the value itself.
 */
final class Compatibility {
  private final boolean isUpgrade;

  /** A record may contain itself, and may be both inside a map's key and outside. */
  private record Pair(RecordType was, RecordType is, boolean inKey) {}

  private final Set<Pair> compared = new HashSet<>();
  private final List<String> conflicts = new ArrayList<>();
  private final List<String> novelties = new ArrayList<>();
  private boolean needsDefault;

  private Compatibility(boolean isUpgrade) {
    this.isUpgrade = isUpgrade;
  }

  static List<String> ofReading(ValueType stored, ValueType reader, String place) {
    return new Compatibility(false).conflicts(stored, reader, place);
  }

  static List<String> ofUpgrade(ValueType earlier, ValueType later, String place) {
    return new Compatibility(true).conflicts(earlier, later, place);
  }

  /** Returns whether {@code reader} can read {@code stored}, and finds all its components there. */
  static boolean covers(ValueType stored, ValueType reader) {
    var comparison = new Compatibility(false);
    return comparison.conflicts(stored, reader, "").isEmpty() && !comparison.needsDefault;
  }

  /** Returns what values of {@code later} may hold that code with {@code earlier} cannot read. */
  static List<String> novelties(ValueType earlier, ValueType later, String place) {
    var comparison = new Compatibility(true);
    var _ = comparison.conflicts(earlier, later, place);
    return comparison.novelties;
  }

  private List<String> conflicts(ValueType stored, ValueType reader, String place) {
    compare(stored, reader, place, false);
    return conflicts;
  }

  private void compare(ValueType stored, ValueType reader, String place, boolean inKey) {
    if (stored instanceof RecordType was && reader instanceof RecordType is) {
      if (compared.add(new Pair(was, is, inKey))) {
        compareRecords(was, is, place, inKey);
      }
    } else if (stored instanceof EnumType was && reader instanceof EnumType is) {
      compareEnums(was, is, place);
    } else if (stored instanceof ListOf was && reader instanceof ListOf is) {
      compare(was.element(), is.element(), place + "[]", inKey);
    } else if (stored instanceof OptionalOf was && reader instanceof OptionalOf is) {
      compare(was.element(), is.element(), place, inKey);
    } else if (stored instanceof MapOf was && reader instanceof MapOf is) {
      compare(was.key(), is.key(), place + "[key]", true);
      compare(was.value(), is.value(), place + "[]", inKey);
    } else if (!stored.equals(reader)) {
      retyped(place, stored.describe(), reader.describe());
    }
  }

  private void compareRecords(RecordType was, RecordType is, String place, boolean inKey) {
    for (Component stored : was.components()) {
      Component read = is.component(stored.name());
      String inner = place + "." + stored.name();
      if (read == null) {
        continue;
      }
      if ((stored.primitive() || read.primitive()) && !stored.equals(read)) {
        retyped(inner, stored.describe(), read.describe());
      } else {
        compare(stored.type(), read.type(), inner, inKey);
      }
    }
    needsDefault |= !namesOf(was).containsAll(namesOf(is));
    if (isUpgrade) {
      noteNew(namesOf(was), namesOf(is), "fills " + place + ".%s");
      noteNew(was.retired(), is.retired(), "is stored without " + place + ".%s");
    }
    if (isUpgrade && inKey) {
      compareKeys(was, is, place);
    } else {
      compareNames(was, is, place);
    }
    compareRetired(was, is, place);
  }

  private void compareKeys(RecordType was, RecordType is, String place) {
    if (!namesOf(was).equals(namesOf(is))) {
      conflicts.add(
          """
          %s is part of a map's key, so its components must stay %s, and cannot become %s. Declare \
          another map for the new keys\
          """
              .formatted(place, namesOf(was), namesOf(is)));
    }
  }

  private void compareNames(RecordType was, RecordType is, String place) {
    List<String> lost = unexplained(was, is);
    List<String> gained = unexplained(is, was);
    String quoted = String.join("\", \"", lost);
    if (!lost.isEmpty() && !gained.isEmpty()) {
      conflicts.add(
          """
          %s has lost %s and gained %s, which may be a rename. If it is, put @StoredAs("%s") on \
          the new component. If not, put @Retired({"%s"}) on the record\
          """
              .formatted(place, lost, gained, lost.getFirst(), quoted));
    } else if (isUpgrade && !lost.isEmpty()) {
      conflicts.add(
          """
          %s has lost %s, which stored values may hold. Put it back or, if it is gone for good, \
          put @Retired({"%s"}) on the record\
          """
              .formatted(place, lost, quoted));
    }
    List<String> returned = namesOf(is).stream().filter(was::hasRetired).toList();
    if (isUpgrade && !returned.isEmpty()) {
      conflicts.add(
          "%s has %s, which an earlier jar has retired. Use a new name".formatted(place, returned));
    }
  }

  private void compareRetired(RecordType was, RecordType is, String place) {
    List<String> forgotten =
        was.retired().stream()
            .filter(name -> is.component(name) == null && !is.retired().contains(name))
            .toList();
    if (isUpgrade && !forgotten.isEmpty()) {
      conflicts.add(
          "%s has lost %s from its @Retired, and stored values may still hold that. Put it back"
              .formatted(place, forgotten));
    }
  }

  /** Returns the components of {@code record} that neither has retired, and {@code other} lacks. */
  private static List<String> unexplained(RecordType record, RecordType other) {
    return record.components().stream()
        .map(Component::name)
        .filter(name -> !record.retired().contains(name))
        .filter(name -> other.component(name) == null && !other.retired().contains(name))
        .toList();
  }

  private static List<String> namesOf(RecordType record) {
    return record.components().stream().map(Component::name).sorted().toList();
  }

  private void noteNew(Collection<String> was, Collection<String> is, String form) {
    is.stream().filter(it -> !was.contains(it)).forEach(it -> novelties.add(form.formatted(it)));
  }

  private void compareEnums(EnumType was, EnumType is, String place) {
    if (isUpgrade) {
      noteNew(was.names(), is.names(), "has %s in " + place);
    }
    for (String name : Stream.concat(was.names().stream(), was.retired().stream()).toList()) {
      if (isUpgrade && !is.names().contains(name) && !is.retired().contains(name)) {
        conflicts.add(
            """
            %s has lost the constant %s, which stored values may hold. Put it back or, if none \
            does, put @Retired("%s") on the enum\
            """
                .formatted(place, name, name));
      }
    }
  }

  private void retyped(String place, String was, String is) {
    conflicts.add(
        "%s is stored as %s, and cannot be read as %s. Give the new type a new name"
            .formatted(place, was, is));
  }
}
