package dev.holdfast.faults.report;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.check.Violation;
import dev.holdfast.faults.history.Event.Fault;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** Draws a run as SVG: faults by victim, latency, and answers a second, with violations in red. */
final class Timeline {
  private static final int LEFT = 90;
  private static final int LANE = 20;
  private static final int DECADE = 36;
  private static final List<String> DECADES =
      List.of("0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s");
  private static final int RATE_HEIGHT = 90;

  private final StringBuilder svg = new StringBuilder();
  private final NavigableMap<Long, Histogram> latencies;
  private final long first;
  private final long last;
  private final int pixelsPerSecond;

  /** Takes the latencies of each second, of which there must be some. */
  Timeline(NavigableMap<Long, Histogram> latencies) {
    this.latencies = latencies;
    first = latencies.firstKey();
    last = latencies.lastKey() + 1;
    pixelsPerSecond = Math.clamp(1400 / (last - first), 12, 60);
  }

  String draw(List<Fault> faults, List<Violation> violations) {
    int latencyFloor = drawFaults(faults) + 30 + DECADES.size() * DECADE;
    drawLatency(latencyFloor);
    int floor = latencyFloor + 40 + RATE_HEIGHT;
    drawRate(floor);
    for (long second = first; second <= last; second += 10) {
      text(
          x(second * Time.SECOND),
          floor + 16,
          "#555",
          Explainer.timeOfDay(second * Time.SECOND).substring(0, 8));
    }
    for (Violation violation : violations) {
      add(
          "<path d='M%.1f 0V%d' stroke='red' stroke-width='2'><title>%s</title></path>",
          x(violation.time()), floor, escape(violation.explanation()));
    }
    return """
    <svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' \
    font-size='11'><rect width='100%%' height='100%%' fill='white'/>
    %s</svg>
    """
        .formatted((int) x(last * Time.SECOND) + 80, floor + 30, svg);
  }

  private int drawFaults(List<Fault> faults) {
    List<String> victims =
        faults.stream()
            .flatMap(it -> List.of(it.victims().split(",")).stream())
            .distinct()
            .sorted()
            .toList();
    int y = 10;
    for (String victim : victims) {
      text(8, y + 13, "#555", victim);
      for (Fault fault : faults.stream().filter(it -> it.struck(victim)).toList()) {
        double width = Math.max(2, x(fault.end()) - x(fault.start()));
        add(
            "<svg x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title><rect width='100%%'"
                + " height='100%%' fill='hsl(%d 65%% 72%%)' opacity='0.85'/><text x='2'"
                + " y='13'>%s</text></svg>",
            x(fault.start()),
            y,
            width,
            LANE - 2,
            escape(Explainer.describe(fault)),
            30 + Math.floorMod(fault.kind().hashCode(), 290),
            escape(fault.kind()));
      }
      y += LANE;
    }
    return y;
  }

  private void drawLatency(int floor) {
    for (int i = 0; i < DECADES.size(); i++) {
      rule(floor - i * DECADE, DECADES.get(i));
    }
    List<Double> percentiles = List.of(50.0, 99.0, 100.0);
    List<String> colours = List.of("#1a7f37", "#0969da", "#999");
    List<String> names = List.of("median", "p99", "slowest");
    for (int i = 0; i < names.size(); i++) {
      double percentile = percentiles.get(i);
      text(LEFT + 60 * i, floor - DECADES.size() * DECADE - 4, colours.get(i), names.get(i));
      curve(
          floor,
          colours.get(i),
          it -> DECADE * Math.log10(Math.max(100, it.getValueAtPercentile(percentile)) / 100.0));
    }
  }

  private void drawRate(int floor) {
    long peak = latencies.values().stream().mapToLong(Histogram::getTotalCount).max().orElseThrow();
    rule(floor, "0");
    rule(floor - RATE_HEIGHT, "%,d/s".formatted(peak));
    text(LEFT, floor - RATE_HEIGHT - 6, "#8250df", "answers");
    curve(floor, "#8250df", it -> RATE_HEIGHT * (double) it.getTotalCount() / peak);
  }

  /** Leaves a gap for each second in which nothing was answered. */
  private void curve(int floor, String colour, ToDoubleFunction<Histogram> height) {
    add("<path fill='none' stroke='%s' d='", colour);
    latencies.forEach((second, answers) ->
        add(
            "%s%.1f %.1f",
            latencies.containsKey(second - 1) ? "L" : "M",
            x(second * Time.SECOND + Time.SECOND / 2),
            floor - height.applyAsDouble(answers)));
    add("'/>");
  }

  private void rule(int y, String label) {
    add("<path d='M%d %dH%.1f' stroke='#ddd'/>", LEFT, y, x(last * Time.SECOND));
    text(8, y + 4, "#555", label);
  }

  private void text(double x, int y, String colour, String text) {
    add("<text x='%.1f' y='%d' fill='%s'>%s</text>", x, y, colour, escape(text));
  }

  private double x(long time) {
    return LEFT + ((double) time / Time.SECOND - first) * pixelsPerSecond;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
