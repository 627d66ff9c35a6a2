package dev.holdfast.suite;

import java.util.ArrayList;
import java.util.List;

/** The arguments of {@code ./holdfast test}. */
record Request(boolean all, List<String> names, List<String> properties) {
  static Request parse(List<String> arguments) {
    var names = new ArrayList<String>();
    var properties = new ArrayList<String>();
    for (String argument : arguments) {
      if (argument.startsWith("-D")) {
        properties.add(argument);
      } else if (!argument.startsWith("-")) {
        names.add(argument.replaceFirst("/$", ""));
      } else if (!argument.equals("--all")) {
        throw new IllegalArgumentException("there is no option " + argument + ". Try --help.");
      }
    }
    return new Request(arguments.contains("--all"), names.stream().distinct().toList(), properties);
  }
}
