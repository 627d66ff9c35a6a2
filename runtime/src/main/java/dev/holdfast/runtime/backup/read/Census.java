package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.LogName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Finds out, by listings alone, whether the files that have been read are still there. */
final class Census {
  private final Bucket bucket;
  private final Map<String, Count> countByRun = new HashMap<>();

  /** A file from which a count may begin, and how many of the run's came before it. */
  private record Start(LogName name, long before) {}

  private static final class Count {
    final Deque<Start> starts = new ArrayDeque<>();
    LogName last;
    long files;

    Count(LogName first) {
      last = first;
    }
  }

  Census(Bucket bucket) {
    this.bucket = bucket;
  }

  /** Takes each of a run's files once, in their order. */
  void add(LogName name) {
    Count count = countByRun.computeIfAbsent(name.run(), _ -> new Count(name));
    if (name.isRoll() || count.files == 0) {
      count.starts.add(new Start(name, count.files));
    }
    count.last = name;
    count.files++;
  }

  /** Forgets all other runs, until they have a new file. */
  void keepOnly(Set<String> runs) {
    countByRun.keySet().retainAll(runs);
  }

  /**
   * Returns whether a run has just the files that were read, from its last roll up to a time on. It
   * forgets the earlier ones. Threads may ask for different runs at once.
   */
  boolean isUnchanged(String run, long fromMillis) throws IOException {
    Count count = countByRun.get(run);
    if (count == null) {
      return true;
    }
    Start start = count.starts.remove();
    while (!count.starts.isEmpty() && count.starts.element().name.millis() <= fromMillis) {
      start = count.starts.remove();
    }
    count.starts.addFirst(start);
    long found = 0;
    for (LogName after = null; ; ) {
      List<LogName> page = LogName.page(bucket, run, start.name.millis(), after);
      for (LogName name : page) {
        found += start.name.isAfter(name) || name.isAfter(count.last) ? 0 : 1;
      }
      if (page.isEmpty() || !count.last.isAfter(page.getLast())) {
        return found == count.files - start.before;
      }
      after = page.getLast();
    }
  }

  /**
   * Returns which of these parts of bases are missing. It skips the pages that have none of them.
   */
  Set<String> missingOf(Set<String> parts) throws IOException {
    NavigableSet<String> missing = new TreeSet<>(parts);
    String listed = "";
    for (String next = missing.higher(listed); next != null; next = missing.higher(listed)) {
      String justBefore = next.substring(0, next.length() - 1);
      List<String> page =
          bucket.list(Base.FOLDER, justBefore.compareTo(listed) > 0 ? justBefore : listed);
      page.forEach(missing::remove);
      if (page.size() < Bucket.PAGE) {
        break;
      }
      listed = page.getLast();
    }
    return missing;
  }
}
