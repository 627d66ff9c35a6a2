package dev.holdfast.runtime.state;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.StateName.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Collects the cells, maps and feeds that one instance declares. */
public final class StateNames {
  /** These end the names of a feed's parts, which an author's own may end in too. */
  public static final String REVISION = ".revision";

  public static final String RECENT = ".recent";

  /** Ends the name of the cell which shows that the object has had a feed, and so its parts. */
  public static final String FEED_MARK = "#feed";

  private static final Pattern KEPT = Pattern.compile("(" + Slot.RETIRED + "\\d*)+$");

  final List<StateName> declared = new ArrayList<>();

  /** The copies that the present turn has marked as finished. */
  final List<Catalog.Move> copied = new ArrayList<>();

  /**
   * Notes a declaration among the {@link Layout#CELLS} or the {@link Layout#MAPS}.
   *
   * @throws IllegalArgumentException if no cell or map may have that name
   */
  public void add(Key part, String name) {
    if (name.contains("#")) {
      ObjectAddress.requireName(KEPT.matcher(name).replaceFirst(""));
    } else {
      Kind kind = part.equals(Layout.CELLS) ? Kind.CELL : Kind.MAP;
      declared.add(new StateName(kind, ObjectAddress.requireName(name)));
    }
  }

  /** Notes a feed, whose parts are declared like any cell and map. */
  public void addFeed(String name) {
    declared.add(new StateName(Kind.FEED, name));
    declared.add(StateName.markOf(name));
  }
}
