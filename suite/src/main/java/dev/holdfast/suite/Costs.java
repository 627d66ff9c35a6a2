package dev.holdfast.suite;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The table in {@code suite/costs.txt}. A test needs no line there to be run. */
final class Costs {
  private final Map<String, Cost> byName = new TreeMap<>();

  Costs(List<String> lines) {
    for (String line : lines) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      if (!line.matches(" *[0-9]+ +[1-9][0-9]* +(quick|all) +\\S+")) {
        throw new IllegalArgumentException("expected SECONDS CORES quick|all NAME, not: " + line);
      }
      String[] words = line.strip().split(" +");
      int seconds = Integer.parseInt(words[0]);
      byName.put(words[3], new Cost(seconds, Integer.parseInt(words[1]), words[2].equals("quick")));
    }
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  Cost of(String name, Cost otherwise) {
    return byName.getOrDefault(name, otherwise);
  }

  /** Returns the methods of a class that run as jobs of their own. */
  List<String> methodsOf(String simpleName) {
    return byName.keySet().stream()
        .filter(name -> name.startsWith(simpleName + "#"))
        .map(name -> name.substring(simpleName.length() + 1))
        .toList();
  }
}
