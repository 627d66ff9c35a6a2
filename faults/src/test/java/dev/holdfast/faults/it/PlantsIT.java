package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Plant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Running every plant takes too long for each build, but none may fall out of date unnoticed. */
class PlantsIT {
  static Stream<String> plants() {
    return Folders.tree(Cluster.checkout().resolve("plants")).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.endsWith(".plant"))
        .map(name -> name.replace(".plant", ""));
  }

  @ParameterizedTest
  @MethodSource("plants")
  void eachPlantStillCompilesIntoTheServer(String name, @TempDir Path folder) throws IOException {
    new Plant(Cluster.checkout(), name).grow(folder);

    assertThat(folder.resolve("classes")).isDirectoryRecursivelyContaining("glob:**.class");
  }
}
