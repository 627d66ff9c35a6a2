package dev.holdfast.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Draws result.json's seconds as SVG: panels one above the other, on one axis of time. */
final class Chart {
  private static final int WIDTH = 1000;
  private static final int LEFT = 70;
  private static final int RIGHT = 980;
  private static final int HEADER = 60;
  private static final int PLOT_HEIGHT = 140;
  private static final int PANEL_HEIGHT = 200;

  /** As many whole flags as fit across the chart. */
  private static final Pattern COMMAND_LINE = Pattern.compile("\\S.{0,135}(?= --|$)");

  /** Okabe and Ito's colours, which colour-blind readers can tell apart. */
  private static final List<String> COLOURS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

  private record Line(String name, double[] values) {}

  private record Panel(String title, boolean logarithmic, List<Line> lines) {}

  private final JsonNode run;
  private final int firstSecond;
  private final int seconds;
  private final StringBuilder svg = new StringBuilder();

  private Chart(JsonNode run) {
    this.run = run;
    this.firstSecond = run.at("/seconds/0/fromSecond").asInt();
    this.seconds = run.path("seconds").size();
  }

  static String draw(JsonNode run) {
    return new Chart(run).draw();
  }

  private String draw() {
    var panels =
        Stream.of(
                panel(
                    "Requests a second",
                    false,
                    "hot, due",
                    "/hot/duePerSecond",
                    "hot, answered",
                    "/hot/answeredPerSecond",
                    "hot, granted",
                    "/hot/grantedPerSecond",
                    "hot, refused",
                    "/hot/refusedPerSecond",
                    "others",
                    "/others/answeredPerSecond"),
                panel(
                    "Buyers' wait, ms",
                    true,
                    "hot p50",
                    "/hot/waitMs/p50",
                    "hot p99",
                    "/hot/waitMs/p99",
                    "hot max",
                    "/hot/waitMs/max",
                    "others p50",
                    "/others/waitMs/p50",
                    "others p99",
                    "/others/waitMs/p99",
                    "others max",
                    "/others/waitMs/max"),
                panel(
                    "Other p99s, ms",
                    true,
                    "gate wait",
                    "/gateWaitMs/p99",
                    "to charge",
                    main("/holdToChargeMs/p99"),
                    "to watcher",
                    "/hot/holdToWatcherMs/p99",
                    "own lag",
                    main("/ownLagMs/p99")),
                panel("Cores", false, "servers", "/serverCores", "load", "/loadCores"),
                panel("Memory, MB", false, "largest server", "/largestServerMb"))
            .filter(panel -> !panel.lines().isEmpty())
            .toList();
    int height = HEADER + panels.size() * PANEL_HEIGHT + 20;
    svg.append(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' viewBox='0 0 %d %d'"
            .formatted(WIDTH, height, WIDTH, height));
    svg.append(" font-family='sans-serif' font-size='12'>\n");
    rectangle(0, 0, WIDTH, height, "white");
    text(
        LEFT,
        22,
        "font-size='16' font-weight='bold'",
        run.path("workload").asString() + ": " + Report.verdict(run));
    var command = COMMAND_LINE.matcher("./holdfast bench " + run.path("flags").asString());
    for (int y = 40; y < HEADER && command.find(); y += 15)
      text(LEFT, y, "fill='#555'", command.group());
    for (int i = 0; i < panels.size(); i++)
      drawPanel(panels.get(i), HEADER + i * PANEL_HEIGHT + 30);
    text(
        (LEFT + RIGHT) / 2.0,
        height - 10,
        "text-anchor='middle' fill='#555'",
        "seconds; a time is shown at the second in which its request was due");
    return svg.append("</svg>\n").toString();
  }

  private String main(String pointer) {
    return (run.path("measured").has("hot") ? "/hot" : "/others") + pointer;
  }

  /** Takes names and JSON pointers in turn, and leaves out the lines that have nothing to show. */
  private Panel panel(String title, boolean logarithmic, String... namesAndPointers) {
    var lines = new ArrayList<Line>();
    for (int i = 0; i < namesAndPointers.length; i += 2) {
      var pointer = namesAndPointers[i + 1];
      double[] values =
          run.path("seconds")
              .valueStream()
              .mapToDouble(second -> Text.valueOf(second.at(pointer)))
              .toArray();
      boolean repeat = lines.stream().anyMatch(line -> Arrays.equals(line.values(), values));
      if (!repeat && Arrays.stream(values).anyMatch(Chart::isPlottable))
        lines.add(new Line(namesAndPointers[i], values));
    }
    return new Panel(title, logarithmic, lines);
  }

  private void drawPanel(Panel panel, int top) {
    int bottom = top + PLOT_HEIGHT;
    text(LEFT, top - 10, "font-weight='bold'", panel.title());
    shade(top, firstSecond, 0, "#f1f1f1", "warm-up");
    for (var event : run.path("events")) {
      double at = event.path("atSecond").asDouble();
      shade(
          top,
          at,
          at + event.path("fullStrengthAfterSeconds").asDouble(seconds),
          "#fdf0e3",
          event.path("event").asString());
    }
    var range =
        panel.lines().stream()
            .flatMapToDouble(line -> Arrays.stream(line.values()))
            .filter(Chart::isPlottable)
            .summaryStatistics();
    var axis =
        panel.logarithmic()
            ? Axis.logarithmic(range.getMin(), range.getMax())
            : Axis.linear(0, range.getMax(), 4);
    for (double tick : axis.ticks()) {
      double y = bottom - axis.share(tick) * PLOT_HEIGHT;
      rectangle(LEFT, y, RIGHT - LEFT, 0.6, "#d0d0d0");
      text(LEFT - 8, y + 4, "text-anchor='end' fill='#555'", Axis.label(tick));
    }
    for (double tick :
        Axis.linear(firstSecond, firstSecond + seconds, Math.min(12, seconds)).ticks()) {
      if (tick >= firstSecond && tick <= firstSecond + seconds)
        text(x(tick), bottom + 15, "text-anchor='middle' fill='#555'", Axis.label(tick));
    }
    for (int i = 0; i < panel.lines().size(); i++) {
      double legend = RIGHT - 120 * (panel.lines().size() - i);
      rectangle(legend, top - 16, 16, 3, COLOURS.get(i));
      text(legend + 20, top - 10, "", panel.lines().get(i).name());
      drawLine(panel.lines().get(i).values(), axis, bottom, COLOURS.get(i));
    }
  }

  private void drawLine(double[] values, Axis axis, int bottom, String colour) {
    svg.append("<path fill='none' stroke-width='1.6' stroke-linejoin='round' stroke='")
        .append(colour)
        .append("' d='");
    boolean penDown = false;
    for (int i = 0; i < values.length; i++) {
      double share = axis.share(values[i]);
      if (Double.isFinite(share)) {
        svg.append(
            String.format(
                Locale.ROOT,
                "%s%.1f %.1f ",
                penDown ? "L" : "M",
                x(firstSecond + i + 0.5),
                bottom - share * PLOT_HEIGHT));
      }
      penDown = Double.isFinite(share);
    }
    svg.append("'/>\n");
  }

  private void shade(int top, double from, double to, String colour, String label) {
    double end = Math.min(to, firstSecond + seconds);
    if (end <= from) return;
    rectangle(x(from), top, x(end) - x(from), PLOT_HEIGHT, colour);
    if (top < HEADER + PANEL_HEIGHT) text(x(from) + 4, top + 13, "fill='#555'", label);
  }

  private double x(double second) {
    return LEFT + (second - firstSecond) / seconds * (RIGHT - LEFT);
  }

  private void rectangle(double x, double y, double width, double height, String colour) {
    svg.append(
        String.format(
            Locale.ROOT,
            "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s'/>%n",
            x,
            y,
            width,
            height,
            colour));
  }

  private void text(double x, double y, String attributes, String text) {
    var escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    svg.append(
        String.format(
            Locale.ROOT, "<text x='%.1f' y='%.1f' %s>%s</text>%n", x, y, attributes, escaped));
  }

  private static boolean isPlottable(double value) {
    return value > 0 && Double.isFinite(value);
  }
}
