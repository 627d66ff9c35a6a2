package dev.holdfast.suite;

import dev.holdfast.suite.Result.Status;
import java.io.PrintStream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Writes down each test's result as it ends, so that a JVM that dies leaves those before it. */
final class Recorder implements TestExecutionListener {
  private final PrintStream results;
  private final PrintStream log;
  private long startNanos;
  private boolean sawFailure;

  Recorder(PrintStream results, PrintStream log) {
    this.results = results;
    this.log = log;
  }

  boolean sawFailure() {
    return sawFailure;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanos = System.nanoTime();
    if (test.isTest()) {
      log.println("Running " + nameOf(test));
    }
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    results.println(new Result(Status.SKIPPED, 0, nameOf(test), reason).line());
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult outcome) {
    Throwable thrown = outcome.getThrowable().orElse(null);
    Status status =
        switch (outcome.getStatus()) {
          case SUCCESSFUL -> Status.PASSED;
          case ABORTED -> Status.SKIPPED;
          case FAILED -> thrown instanceof AssertionError ? Status.FAILURE : Status.ERROR;
        };
    sawFailure |= status.isBad();
    if (test.isTest() || status != Status.PASSED) {
      long millis = (System.nanoTime() - startNanos) / 1_000_000;
      String reason = thrown == null ? "" : thrown.toString();
      results.println(new Result(status, millis, nameOf(test), reason).line());
    }
    if (status.isBad() && thrown != null) {
      log.println(Report.FAILED_TEST + nameOf(test));
      thrown.printStackTrace(log);
    }
  }

  private static String nameOf(TestIdentifier test) {
    var segments = test.getUniqueIdObject().getSegments().stream();
    return String.join(".", segments.skip(1).map(UniqueId.Segment::getValue).toList());
  }
}
