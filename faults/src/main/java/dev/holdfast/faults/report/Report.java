package dev.holdfast.faults.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Judge;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The verdict on one record.
 *
 * @param broken how often each promise was broken
 */
public record Report(long operations, int faults, Map<Promise, Long> broken, String text) {

  /** Judges a record, and leaves {@code report.txt} and {@code timeline.svg} beside it. */
  public static Report of(History history) {
    List<Event> log = history.faults();
    List<Fault> faults = knownFaults(log);
    var judge = new Judge(log);
    var tally = new Tally();
    history.seasons().parallelStream()
        .map(History::read)
        .forEach(season -> {
          if (history.isOfNotebooks()) {
            judge.judgeNotebooks(season);
          } else if (history.isOfForums()) {
            judge.judgeForums(season);
          } else {
            judge.judge(season);
          }
          tally.add(season);
        });
    if (tally.latencies.isEmpty()) {
      throw new IllegalStateException("nothing was ever answered in " + history.folder());
    }

    var text = new StringBuilder(summarise(history, tally, log));
    Map<Promise, Long> broken = judge.findings().counts();
    broken.forEach((promise, count) ->
        text.append("BROKEN %,d times: %s, %s%n".formatted(count, promise, promise.words())));
    judge.findings().earliest().forEach(it -> text.append(Explainer.explain(it, faults)));
    try {
      Files.writeString(history.folder().resolve("report.txt"), text);
      Files.writeString(
          history.folder().resolve("timeline.svg"),
          new Timeline(tally.latencies).draw(faults, judge.findings().earliest()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Report(tally.operations, faults.size(), broken, text.toString());
  }

  private static String summarise(History history, Tally tally, List<Event> log) {
    List<Fault> faults = knownFaults(log);
    long longestWait =
        all(log, Recovery.class).stream().mapToLong(it -> it.end() - it.start()).max().orElse(0);
    return """
    %s
      %s
      %,d calls to the provider, %,d messages to watchers
      %,d faults: %s
      %,d times an object had to be silent; the longest wait for service at full strength was %.1f s
    """
        .formatted(
            history.folder(),
            history.isOfNotebooks()
                ? tally.ofNotebooks()
                : history.isOfForums() ? tally.ofForums() : tally.ofLarkfield(),
            tally.payments,
            tally.pushes,
            faults.size(),
            faults.stream().collect(groupingBy(Fault::kind, TreeMap::new, counting())),
            all(log, Shut.class).size(),
            (double) longestWait / Time.SECOND);
  }

  private static List<Fault> knownFaults(List<Event> log) {
    return all(log, Fault.class).stream().filter(it -> !it.kind().equals(Fault.UNKNOWN)).toList();
  }

  private static <T extends Event> List<T> all(List<Event> log, Class<T> kind) {
    return log.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
