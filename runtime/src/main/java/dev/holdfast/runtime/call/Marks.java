package dev.holdfast.runtime.call;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * What {@link UntriedCalls} saves.
 *
 * @param firstByTenure has, for each tenure, the number of its first call that has had no attempt
 * @param ahead are the calls beyond a mark that may have had one all the same
 */
record Marks(Map<Long, Long> firstByTenure, SequencedSet<Id> ahead) {
  static final Marks NONE = new Marks(Map.of(), new LinkedHashSet<>());

  /** The oldest marks are dropped, which only puts more calls in doubt. */
  private static final int MARKS_MAX = 16;

  /** Minutes' worth, in a record of a few kilobytes. */
  private static final int AHEAD_MAX = 1024;

  /** An earlier build's record is taken for another timeline's, which puts every call in doubt. */
  private static final String VERSION = "2 ";

  record Id(long tenure, long number) {}

  /** Marks of another {@code timeline} are ignored, since the log that moved them may be lost. */
  static Marks decode(Decoder in, String timeline) {
    if (!in.text().equals(VERSION + timeline)) {
      return NONE;
    }
    var firsts = new TreeMap<Long, Long>();
    for (int left = in.count(); left > 0; left--) {
      firsts.put(in.number(), in.number());
    }
    var ahead = new LinkedHashSet<Id>();
    for (int left = in.count(); left > 0; left--) {
      ahead.add(new Id(in.number(), in.number()));
    }
    return new Marks(firsts, ahead);
  }

  byte[] encode(String timeline) {
    var out = new Encoder().text(VERSION + timeline).number(firstByTenure.size());
    firstByTenure.forEach((tenure, first) -> out.number(tenure).number(first));
    out.number(ahead.size());
    ahead.forEach(id -> out.number(id.tenure).number(id.number));
    return out.toBytes();
  }

  boolean isEmpty() {
    return firstByTenure.isEmpty();
  }

  boolean hasMark(long tenure) {
    return firstByTenure.containsKey(tenure);
  }

  boolean isBeyondMark(Id id) {
    return id.number >= firstByTenure.getOrDefault(id.tenure, Long.MAX_VALUE);
  }

  boolean isUntried(Id id) {
    return isBeyondMark(id) && !ahead.contains(id);
  }

  /** A mark only ever rises. */
  Marks withMark(long tenure, long first) {
    var firsts = new TreeMap<>(firstByTenure);
    firsts.merge(tenure, first, Math::max);
    if (firsts.size() > MARKS_MAX) {
      firsts.pollFirstEntry();
    }
    return withFirsts(firsts);
  }

  Marks withoutMark(long tenure) {
    var firsts = new TreeMap<>(firstByTenure);
    firsts.remove(tenure);
    return withFirsts(firsts);
  }

  /** With no room for an exception the mark passes the call, which puts more calls in doubt. */
  Marks withAhead(Id id) {
    if (ahead.size() >= AHEAD_MAX) {
      return withMark(id.tenure, id.number + 1);
    }
    var more = new LinkedHashSet<>(ahead);
    more.add(id);
    return new Marks(firstByTenure, more);
  }

  private Marks withFirsts(Map<Long, Long> firsts) {
    var marks = new Marks(firsts, new LinkedHashSet<>());
    ahead.stream().filter(marks::isBeyondMark).forEach(marks.ahead::add);
    return marks;
  }
}
