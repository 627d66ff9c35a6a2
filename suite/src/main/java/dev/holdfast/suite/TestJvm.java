package dev.holdfast.suite;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The process of one job of tests. Each argument is a {@link Selection}. */
final class TestJvm {
  /** A constant, so that the planner can name this class without having JUnit on its path. */
  static final String NAME = "dev.holdfast.suite.TestJvm";

  /** The environment variable that names the file for the results. */
  static final String RESULTS = "SUITE_RESULTS";

  /** The last line of that file. Without it, a call of {@code System.exit(0)} would pass. */
  static final String END = "END";

  private TestJvm() {}

  public static void main(String[] arguments) {
    int status = 1;
    try {
      status = run(Stream.of(arguments).map(Selection::parse).toList()) ? 0 : 1;
    } catch (IOException | RuntimeException | Error e) {
      e.printStackTrace(System.err);
    } finally {
      // A thread or process that a failed test left behind must not keep the next job's cores.
      Runner.killDescendants(ProcessHandle.current());
      System.exit(status);
    }
  }

  private static boolean run(List<Selection> selections) throws IOException {
    PostDiscoveryFilter filter = test -> FilterResult.includedIf(!isExcluded(test, selections));
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(
                selections.stream().map(it -> DiscoverySelectors.selectClass(it.type())).toList())
            .filters(filter)
            .build();
    try (var results = new PrintStream(System.getenv(RESULTS), StandardCharsets.UTF_8);
        var session = LauncherFactory.openSession()) {
      var plan = session.getLauncher().discover(request);
      Selection first = selections.getFirst();
      if (!plan.containsTests() && !first.inverted()) {
        System.err.printf(
            "%s has no test %s. If it was renamed, mend suite/costs.txt.%n",
            first.type(), first.methods());
        return false;
      }
      var recorder = new Recorder(results, System.out);
      session.getLauncher().execute(plan, recorder);
      results.println(END);
      return !recorder.sawFailure();
    }
  }

  private static boolean isExcluded(TestDescriptor test, List<Selection> selections) {
    return test.getSource().orElse(null) instanceof MethodSource source
        && selections.stream()
            .anyMatch(it -> it.excludes(source.getClassName(), source.getMethodName()));
  }
}
