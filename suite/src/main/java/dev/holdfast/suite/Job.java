package dev.holdfast.suite;

import java.nio.file.Path;
import java.util.List;

/** One process of the suite: a JVM that runs some tests, or the script of a check. */
record Job(String name, Cost cost, Path folder, List<String> command) {}
