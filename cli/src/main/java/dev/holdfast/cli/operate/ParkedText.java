package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Parked;
import java.util.List;

/** Stopped objects and parked events, for people. */
final class ParkedText {
  static final String RETRYING =
      "It runs, and tries its parked events. Run holdfast parked to see which are left.";

  private static final int OBJECTS_IN_SUMMARY_MAX = 10;

  private ParkedText() {}

  static String of(Parked all) {
    var table = new Table("OBJECT", "EVENT", "WAITING", "FAILURE");
    all.parked().forEach(it -> table.row(it.object(), it.event(), it.waiting(), it.failure()));
    return stopped(all, all.stopped().size())
        + (all.parked().isEmpty() ? "Nothing is parked.\n" : table)
        + more(all.unlisted())
        + StatusText.silent(all.silent());
  }

  /** Returns the lines for {@code status}, which are none if all is well. */
  static String summary(Parked all) {
    return heldUp(all) + outOfMemory(all.outOfMemory());
  }

  private static String outOfMemory(List<String> nodes) {
    return nodes.isEmpty()
        ? ""
        : "\nNodes that crashed or ran out of heap in the last ten minutes: %s.\n"
                .formatted(String.join(", ", nodes))
            + "If no object is quarantined, look for one that keeps ever more in its own fields.\n";
  }

  private static String heldUp(Parked all) {
    if (all.stopped().isEmpty() && all.parked().isEmpty()) {
      return "";
    }
    long events = all.unlisted() + all.parked().stream().mapToLong(Parked.Event::waiting).sum();
    return "\n%sObjects stopped or stuck: %d. Events parked: %d. See holdfast parked.\n"
        .formatted(
            stopped(all, OBJECTS_IN_SUMMARY_MAX),
            all.stopped().size() + all.unlistedStopped(),
            events);
  }

  private static String stopped(Parked all, int most) {
    if (all.stopped().isEmpty()) {
      return "";
    }
    List<Parked.Stopped> shown = all.stopped().stream().limit(most).toList();
    var table = new Table("OBJECT", "STATE", "SECONDS", "EVENT");
    shown.forEach(it -> table.row(it.object(), it.state(), it.seconds(), it.event()));
    return table + more(all.stopped().size() - shown.size() + all.unlistedStopped()) + "\n";
  }

  private static String more(long unlisted) {
    return unlisted == 0 ? "" : "and " + unlisted + " more.\n";
  }
}
