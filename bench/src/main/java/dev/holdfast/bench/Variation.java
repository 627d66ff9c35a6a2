package dev.holdfast.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Turns {@code --vary SEED} into flags, so that a drawn mix can be read, repeated and changed like
 * any other. bench/README.md lists the ranges.
 */
final class Variation {
  private static final Pattern FLAG = Pattern.compile("(?:^| )--vary[ =](-?\\d{1,18})(?: |$)");

  /** The default's granted and lost holds together. Every seed splits the same number. */
  private static final int HOLDS_PER_SECOND = 22_000;

  private final SplittableRandom random;
  private final List<String> flags = new ArrayList<>(List.of("sale"));

  private Variation(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Puts the drawn flags first, so that those which were given win. */
  static String[] expand(String[] args) {
    var flag = FLAG.matcher(String.join(" ", args));
    if (!flag.find() || !args[0].equals("sale")) return args;
    var drawn = draw(Long.parseLong(flag.group(1)));
    System.out.println("Seed " + flag.group(1) + " draws " + String.join(" ", drawn));
    return Stream.concat(drawn.stream(), Arrays.stream(args).skip(1)).toArray(String[]::new);
  }

  /** A whole command line, from the word {@code sale} on. */
  static List<String> draw(long seed) {
    var variation = new Variation(seed);
    variation.drawBuyers();
    variation.drawOnlookers();
    variation.drawProvider();
    return variation.flags;
  }

  private void drawBuyers() {
    double refused = evenly(0, 0.9);
    double rate = HOLDS_PER_SECOND * (1 - refused);
    setWhole("--rate", rate);
    set("--losers", refused / (1 - refused));
    set("--parties", evenly(0, 0.6));
    setWhole("--largest-party", byRatio(2, 16));
    set("--declined", byRatio(0.02, 0.3));
    set("--abandoned", byRatio(0.0005, 0.005));
    flags.add("--hold-time=" + Math.round(byRatio(3, 20)) + "s");
    set("--releases", byRatio(0.002, 0.1));
    set("--double-clicks", byRatio(0.002, 0.05));
    set("--with-account", evenly(0.1, 1));
    setWhole("--accounts", byRatio(100_000, 2_000_000));
    set("--account-zipf", evenly(0.3, 0.75));
    set("--reads", byRatio(300, 20_000) / rate);
    set("--account-reads", evenly(0.05, 0.3));
    set("--burst", random.nextBoolean() ? 1 : evenly(1.2, 2.5));
    flags.add("--burst-period=" + random.nextInt(5, 21) + "s");
  }

  private void drawOnlookers() {
    set("--pages", byRatio(5, 100));
    setWhole("--largest-page", byRatio(100, 3000));
    set("--churn", byRatio(10, 400));
    set("--slow-watchers", byRatio(0.001, 0.03));
    setWhole("--other-shows", byRatio(2000, 50_000));
    setWhole("--other-rate", byRatio(500, 6000));
    set("--other-zipf", evenly(0.6, 1.2));
  }

  /** The provider is made faster until the calls under way fit in its connections. */
  private void drawProvider() {
    set("--provider-spread", evenly(0.3, 0.9));
    set("--provider-failures", byRatio(0.001, 0.05));
    for (double millis = byRatio(50, 2000); ; millis *= 0.95) {
      flags.add("--provider-delay=" + Math.round(millis) + "ms");
      var sale = (Sale) Main.parse(flags.toArray(String[]::new));
      if (sale.fitsHttp1(sale.plan(sale.defaultNodes()))) return;
      flags.removeLast();
    }
  }

  private double evenly(double least, double most) {
    return random.nextDouble(least, most);
  }

  /** Even on a logarithmic scale. */
  private double byRatio(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  private void set(String flag, double value) {
    flags.add(String.format(Locale.ROOT, "%s=%.4f", flag, value).replaceFirst("\\.?0+$", ""));
  }

  private void setWhole(String flag, double value) {
    flags.add(flag + "=" + Math.round(value));
  }
}
