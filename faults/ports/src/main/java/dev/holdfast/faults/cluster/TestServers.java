package dev.holdfast.faults.cluster;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the other makers' servers that tests start. */
final class TestServers {
  /** Where {@code .ci/run} puts them. */
  private static final String INSTALLED = "/opt/holdfast-test-servers/bin";

  private TestServers() {}

  static Optional<Path> find(String program) {
    String path = INSTALLED + File.pathSeparator + System.getenv().getOrDefault("PATH", "");
    return Stream.of(path.split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
