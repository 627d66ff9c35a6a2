package dev.holdfast.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.ObjectInputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which package may use which. Maven keeps the modules in order, and this the packages in them. */
class PackagesTest {
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(it -> !it.contains("test-classes") && !it.contains("-tests.jar"))
          .importPackages("dev.holdfast");

  /** Uses that go against the layers. Remove one when it goes, and add none. */
  private static final Map<String, Set<String>> UPWARD =
      Map.of(
          "runtime",
          Set.of("Router uses Interim", "Instance uses LastWriter", "Instance uses ObjectFeed"));

  /** A module's layers run from the bottom up. A package may use only those that come before it. */
  @ParameterizedTest
  @CsvSource({
    "runtime, guard port app state backup admission object queue routing work serving upgrade"
        + " legacy node",
    "host, thread log release folder security",
    "server, metrics process store disk loop turn link call http feed socket bucket backup admin"
        + " rehearsal node"
  })
  void aPackageUsesOnlyTheLayersBelowIt(String module, String order) {
    String prefix = "dev.holdfast." + module + ".";
    List<String> layers = List.of(order.split(" "));
    Set<String> upward = new TreeSet<>();
    for (JavaClass user : CODE) {
      if (user.getPackageName().startsWith(prefix)) {
        assertThat(layers).contains(layerOf(user, prefix));
        int height = layers.indexOf(layerOf(user, prefix));
        user.getDirectDependenciesFromSelf().stream()
            .map(dependency -> dependency.getTargetClass().getBaseComponentType())
            .filter(used -> used.getPackageName().startsWith(prefix))
            .filter(used -> layers.indexOf(layerOf(used, prefix)) > height)
            .forEach(used -> upward.add(fileOf(user) + " uses " + fileOf(used)));
      }
    }

    assertThat(upward).containsExactlyInAnyOrderElementsOf(UPWARD.getOrDefault(module, Set.of()));
  }

  /** Remove a pair when it goes, and add none. */
  @Test
  void noFurtherPackagesOfTheRuntimeUseEachOther() {
    String prefix = "dev.holdfast.runtime.";
    Set<List<String>> uses = new HashSet<>();
    for (JavaClass user : CODE) {
      user.getDirectDependenciesFromSelf().stream()
          .map(it -> List.of(user.getPackageName(), it.getTargetClass().getPackageName()))
          .filter(use -> use.stream().allMatch(name -> name.startsWith(prefix)))
          .forEach(uses::add);
    }

    assertThat(uses)
        .filteredOn(
            use -> use.getFirst().compareTo(use.getLast()) < 0 && uses.contains(use.reversed()))
        .map(use -> String.join(" and ", use).replace(prefix, ""))
        .containsExactlyInAnyOrder(
            "app and serving.reply",
            "object.containment and object.turn",
            "object.turn and serving.feed",
            "serving.reply and serving.request");
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.zookeeper.., dev.holdfast.coordinator..",
    "org.apache.curator.., dev.holdfast.coordinator..",
    "org.rocksdb.., dev.holdfast.server.store..",
    "software.amazon.., dev.holdfast.server.bucket..",
    "org.postgresql.., dev.holdfast.cli.changes..",
    "picocli.., dev.holdfast.cli.."
  })
  void aLibraryStaysInItsPackage(String library, String home) {
    noClasses()
        .that()
        .resideOutsideOfPackage(home)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(CODE);
  }

  @Test
  void nothingUsesJavaDeserialization() {
    noClasses().should().dependOnClassesThat().areAssignableTo(ObjectInputStream.class).check(CODE);
  }

  private static String fileOf(JavaClass type) {
    return type.getName().substring(type.getPackageName().length() + 1).split("\\$")[0];
  }

  private static String layerOf(JavaClass type, String prefix) {
    return type.getPackageName().substring(prefix.length()).split("\\.")[0];
  }

  /** An application's loops can take every carrier of virtual threads, and all the common pool. */
  @Test
  void aNodesOwnWorkSharesNoSchedulerWithTheApplication() {
    var shared =
        CODE.stream()
            .filter(it ->
                it.getPackageName()
                    .matches("dev\\.holdfast\\.(coordinator|(host|sandbox|server).*)"))
            .flatMap(it -> it.getAccessesFromSelf().stream())
            .filter(it ->
                it.getTarget()
                    .getFullName()
                    .matches(
                        "java\\..*(Virtual(Thread\\w*)?\\((java.lang.Runnable)?\\)|commonPool.*|parallel.*|Async\\((?!.*Executor).*)"))
            .map(it -> it.getDescription());

    assertThat(shared).isEmpty();
  }
}
