package dev.holdfast.bench.plan;

import java.util.Arrays;
import java.util.List;

/** A workload with every figure settled. Show 0 is the hot one; the others are numbered from 1. */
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

  /** Leaves room under a limit of 20,000 open files. */
  private static final int WATCHERS_PER_PROCESS = 12_500;

  /** The hot show. If it is contested its buyers fight over seats; if not, all get theirs. */
  public record Hot(int rate, int seats, boolean contested, int watchers) {
    public static final Hot NONE = new Hot(0, 1, false, 0);
  }

  /** The other shows, which share {@code rate} holds a second by Zipf's law. */
  public record Others(int shows, int rate, double zipf, int objectKb) {
    public static final Others NONE = new Others(0, 0, 1, 0);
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

  public int holdMillis() {
    return payments() ? 120_000 : 86_400_000;
  }

  public int totalSeconds() {
    return warmupSeconds + measuredSeconds;
  }

  public int rate(Traffic traffic) {
    return traffic == Traffic.HOT ? hot.rate() : others.rate();
  }

  /** The kinds of traffic that this plan has, the one for the headline first. */
  public List<Traffic> traffic() {
    return Arrays.stream(Traffic.values()).filter(traffic -> rate(traffic) > 0).toList();
  }

  public int lanesPerWorker(Traffic traffic) {
    return 1 + rate(traffic) / workers / RATE_PER_LANE;
  }

  public int lanes(Traffic traffic) {
    return workers * lanesPerWorker(traffic);
  }

  public int watcherProcessesPerWorker() {
    return Math.ceilDiv(hot.watchers(), workers * WATCHERS_PER_PROCESS);
  }

  /** The worker that makes a show, and checks it afterwards. */
  public int workerOf(int show) {
    return show % workers;
  }
}
