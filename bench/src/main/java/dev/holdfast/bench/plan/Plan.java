package dev.holdfast.bench.plan;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A workload with every figure settled. Show 0 is the hot one, its later {@link Dates} count down
 * from there, and the other shows are numbered from 1.
 */
public record Plan(
    String workload,
    int warmupSeconds,
    int measuredSeconds,
    int workers,
    Hot hot,
    Others others,
    Backend backend) {
  public static final int HOT_SHOW = 0;
  public static final int SEATS_MAX = 4_000_000;

  /** One thread keeps to its schedule up to about twice this rate. */
  private static final int RATE_PER_LANE = 15_000;

  /** A sale's buyers repeat refused requests at once, which can double a thread's work. */
  private static final int SPARE_LANES_MAX = 2;

  /** Leaves room under a limit of 20,000 open files. */
  private static final int WATCHERS_PER_PROCESS = 12_500;

  /**
   * The hot show. If it is contested its buyers fight over seats; if not, all get theirs.
   *
   * @param mix what else the crowd does, in a sale
   */
  public record Hot(
      int rate,
      int seats,
      boolean contested,
      int watchers,
      @Nullable Mix mix,
      List<Surge> surges,
      Tour tour) {
    public static final Hot NONE = new Hot(0, 1, false, 0);

    public Hot(int rate, int seats, boolean contested, int watchers) {
      this(rate, seats, contested, watchers, null, List.of(), Tour.NONE);
    }

    public Mix.Audience audience() {
      return mix == null ? Mix.Audience.STILL : mix.audience();
    }

    public Hot with(List<Surge> newSurges) {
      return new Hot(rate, seats, contested, watchers, mix, newSurges, tour);
    }
  }

  /** For a while the hot show's crowd is {@code factor} times as large. */
  public record Surge(Span span, double factor) {}

  /**
   * The other shows, which share {@code rate} holds a second by Zipf's law.
   *
   * @param withAccount the share of their holds that name an account, and so send it a ticket
   */
  public record Others(int shows, int rate, double zipf, int objectKb, double withAccount) {
    public static final Others NONE = new Others(0, 0, 1, 0);

    public Others(int shows, int rate, double zipf, int objectKb) {
      this(shows, rate, zipf, objectKb, 0);
    }
  }

  /** How much of the contract the system under test serves. */
  public enum Backend {
    /** All of it. */
    FULL,
    /** All but payments, so that a hold stays held. */
    NO_PAYMENTS,
    /** Only making shows and holding seats. */
    PEER
  }

  public boolean payments() {
    return backend == Backend.FULL;
  }

  public int holdMillis(int show) {
    if (hot.mix() != null && Traffic.of(show) == Traffic.HOT) return hot.mix().holdMillis();
    return payments() ? 120_000 : 86_400_000;
  }

  public int totalSeconds() {
    return warmupSeconds + measuredSeconds;
  }

  /** When the tour opens, which is never if there is none. */
  public long tourMicros() {
    var tour = hot.tour();
    return tour.exists() ? (warmupSeconds + tour.atSecond()) * 1_000_000L : Long.MAX_VALUE;
  }

  /** Requests a second, outside any burst, surge or tour. */
  public double rate(Traffic traffic) {
    var mix = hot.mix();
    return switch (traffic) {
      case HOT -> hot.rate() * (mix == null ? 1 : mix.showRequests());
      case OTHERS -> others.rate();
      case ACCOUNTS -> mix == null ? 0 : hot.rate() * mix.reads() * mix.accountReads();
      case OFFICE -> mix == null ? 0 : mix.office().pagesPerSecond();
      case CROWD -> mix == null ? 0 : mix.crowd();
    };
  }

  public double peakRate(Traffic traffic) {
    return rate(traffic) * new Demand(this, traffic).peak();
  }

  /** The kinds of traffic that this plan has, the one for the headline first. */
  public List<Traffic> traffic() {
    return Arrays.stream(Traffic.values()).filter(traffic -> rate(traffic) > 0).toList();
  }

  public int lanesPerWorker(Traffic traffic) {
    double rate = peakRate(traffic) / workers;
    int spare = hot.mix() == null ? 0 : Math.min(SPARE_LANES_MAX, (int) (2 * rate / RATE_PER_LANE));
    return 1 + spare + (int) (rate / RATE_PER_LANE);
  }

  public int lanes(Traffic traffic) {
    return workers * lanesPerWorker(traffic);
  }

  public int watcherProcessesPerWorker() {
    return Math.ceilDiv(hot.watchers(), workers * WATCHERS_PER_PROCESS);
  }

  /**
   * The worker that checks a show. The first has every date, since their tickets share accounts.
   */
  public int workerOf(int show) {
    return Math.max(show, HOT_SHOW) % workers;
  }
}
