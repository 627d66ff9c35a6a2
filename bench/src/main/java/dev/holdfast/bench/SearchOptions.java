package dev.holdfast.bench;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a {@link CapacitySearch}. */
final class SearchOptions {
  @Option(
      names = "--find-capacity",
      description = "Search for the highest rate with a p99 within 10 ms and no growing backlog.")
  boolean findCapacity;

  @Option(
      names = "--first-guess",
      paramLabel = "N",
      description = "Begin that search at this rate, and in small steps.")
  @Nullable Integer firstGuess;

  @Option(
      names = "--launcher",
      paramLabel = "WORD",
      split = " ",
      splitSynopsisLabel = " ",
      description =
          "Run each trial through this command, which starts a fresh server and adds --url.")
  String[] launcher = {};

  @Option(names = CapacitySearch.TRIAL, hidden = true)
  boolean trial;
}
