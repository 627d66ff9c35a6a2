package dev.holdfast.bench.report;

import java.util.Locale;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** Numbers for people. */
final class Text {
  private Text() {}

  /** Three digits or more, and a dash for no figure. */
  static String number(double value) {
    if (Double.isNaN(value)) return "-";
    if (Double.isInfinite(value)) return "inf";
    return String.format(
        Locale.ROOT,
        Math.abs(value) >= 100 || value == 0 ? "%,.0f" : Math.abs(value) >= 10 ? "%.1f" : "%.2f",
        value);
  }

  static String number(JsonNode value) {
    return number(valueOf(value));
  }

  static String whole(JsonNode value) {
    return String.format(Locale.ROOT, "%,d", Math.round(value.asDouble(0)));
  }

  static double valueOf(JsonNode value) {
    if (value.isString()) return Double.parseDouble(value.asString());
    return value.isNumber() ? value.asDouble() : Double.NaN;
  }

  static double millis(Histogram micros, double percentile) {
    return micros.getTotalCount() == 0
        ? Double.NaN
        : micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
