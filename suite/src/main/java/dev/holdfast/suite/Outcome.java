package dev.holdfast.suite;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How one job ended.
 *
 * @param problem what became of its process, unless that exited with status 0
 */
record Outcome(String job, long seconds, Optional<String> problem, List<Result> results, Path log) {
  boolean passed() {
    return problem.isEmpty() && results.stream().noneMatch(result -> result.status().isBad());
  }
}
