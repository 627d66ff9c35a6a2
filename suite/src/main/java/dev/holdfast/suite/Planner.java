package dev.holdfast.suite;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/** Divides the tests and checks that were asked for into jobs. */
final class Planner {
  /** Short test classes share a JVM, since starting one costs more than most of them do. */
  private static final int CLASSES_PER_JVM = 15;

  private static final Cost UNIT = new Cost(20, 2, true);
  private static final Cost CLUSTER = new Cost(90, 2, false);
  private static final Cost CHECK = new Cost(60, 2, false);

  private final Request request;
  private final Costs costs;
  private final List<String> launcherPath;
  private final List<Job> jobs = new ArrayList<>();
  private final Set<String> unknownNames;

  /** The launcher's path is what a JVM needs to run {@link TestJvm}. */
  Planner(Request request, Costs costs, List<String> launcherPath) {
    this.request = request;
    this.costs = costs;
    this.launcherPath = launcherPath;
    unknownNames = new LinkedHashSet<>(request.names());
  }

  void addCheck(Path root, Path script) {
    String name = script.getFileName().toString();
    if (isNamed(name) || (request.all() && request.names().isEmpty())) {
      jobs.add(new Job(name, costs.of(name, CHECK), root, List.of(script.toString())));
    }
  }

  void addTests(MavenModule module) {
    boolean inScope = isNamed(module.name()) || request.names().isEmpty();
    var shortClasses = new ArrayList<String>();
    for (String type : module.testClasses()) {
      String name = type.substring(type.lastIndexOf('.') + 1);
      boolean cluster = name.matches("IT.*|.*IT(Case)?");
      Cost cost = costs.of(name, cluster ? CLUSTER : UNIT);
      boolean whole = isNamed(name) || (inScope && request.all());

      var apart = new LinkedHashSet<>(costs.methodsOf(name));
      request.names().stream()
          .filter(asked -> asked.startsWith(name + "#"))
          .forEach(asked -> apart.add(asked.substring(name.length() + 1)));
      for (String method : apart) {
        String part = name + "#" + method;
        Cost own = costs.of(part, cost);
        if (isNamed(part) || whole || (inScope && own.quick())) {
          add(module, part, own, List.of(Selection.only(type, method)));
        }
      }

      if (!whole && !(inScope && cost.quick())) {
        continue;
      }
      String rest = Selection.allBut(type, apart);
      if (cluster || costs.has(name) || !inScope) {
        add(module, name, cost, List.of(rest));
      } else {
        shortClasses.add(rest);
      }
    }
    int number = 0;
    for (var batch :
        shortClasses.stream().gather(Gatherers.windowFixed(CLASSES_PER_JVM)).toList()) {
      add(module, "batch-" + ++number, UNIT, batch);
    }
  }

  /** Returns the jobs, longest first, so that no long one runs alone at the end. */
  List<Job> jobs() {
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "no module, test class or check is called " + String.join(" or ", unknownNames));
    }
    if (jobs.isEmpty()) {
      throw new IllegalArgumentException("found no tests to run");
    }
    return jobs.stream().sorted(Comparator.comparingInt(job -> -job.cost().seconds())).toList();
  }

  private boolean isNamed(String name) {
    unknownNames.remove(name);
    return request.names().contains(name);
  }

  private void add(MavenModule module, String name, Cost cost, List<String> selections) {
    var classPath = new LinkedHashSet<>(module.classPath());
    classPath.addAll(launcherPath);
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-ea", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(request.properties());
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
    command.add(TestJvm.NAME);
    command.addAll(selections);
    jobs.add(new Job(module.name() + "/" + name, cost, module.folder(), command));
  }
}
