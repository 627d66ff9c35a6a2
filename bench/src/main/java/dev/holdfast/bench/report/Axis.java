package dev.holdfast.bench.report;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A scale that runs from one round number to another. */
record Axis(boolean isLogarithmic, List<Double> ticks) {
  static Axis linear(double min, double max, int stepsMax) {
    double least = (max - min) / stepsMax;
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    double step =
        Stream.of(1, 2, 5)
            .map(factor -> factor * power)
            .filter(size -> size >= least)
            .findFirst()
            .orElse(10 * power);
    return new Axis(
        false,
        IntStream.rangeClosed((int) Math.floor(min / step), (int) Math.ceil(max / step))
            .mapToObj(i -> i * step)
            .toList());
  }

  static Axis logarithmic(double min, double max) {
    int low = (int) Math.floor(Math.log10(min));
    int high = Math.max(low + 1, (int) Math.ceil(Math.log10(max)));
    return new Axis(
        true, IntStream.rangeClosed(low, high).mapToObj(power -> Math.pow(10, power)).toList());
  }

  /** How far along the axis a value lies, from 0 to 1. */
  double share(double value) {
    return (scaled(value) - scaled(ticks.getFirst()))
        / (scaled(ticks.getLast()) - scaled(ticks.getFirst()));
  }

  static String label(double tick) {
    return new DecimalFormat("#,##0.###", DecimalFormatSymbols.getInstance(Locale.ROOT))
        .format(tick);
  }

  private double scaled(double value) {
    return isLogarithmic ? Math.log10(value) : value;
  }
}
