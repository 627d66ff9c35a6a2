package dev.holdfast.simulator;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.holdfast.runtime.guard.ContextLoader;
import java.net.InetAddress;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The code that the simulator runs may reach the world only through its ports. */
class BoundariesTest {
  private static final String REPLICATION = "dev.holdfast.replication..";
  private static final String CODEC = "dev.holdfast.codec..";
  private static final String JSON = "dev.holdfast.json..";
  private static final String RUNTIME = "dev.holdfast.runtime..";
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.holdfast");

  @ParameterizedTest
  @ValueSource(strings = {REPLICATION, CODEC, JSON, RUNTIME})
  void usesNoSocketsOrFiles(String module) {
    noClasses()
        .that()
        .resideInAPackage(module)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "io\\.netty\\..*|java\\.nio\\.(file|channels)\\..*|java\\.io\\.(RandomAccess)?File.*"
                + "|java\\.net\\.(http\\..*|.*Socket|.*Connection)")
        .check(CODE);
  }

  /** JSON's rules name an address as a kind of value, and may do no more than print one. */
  @ParameterizedTest
  @ValueSource(strings = {REPLICATION, CODEC, JSON, RUNTIME})
  void looksUpNoNames(String module) {
    noClasses()
        .that()
        .resideInAPackage(module)
        .and()
        .haveNameNotMatching("dev\\.holdfast\\.json\\.rules\\.(JsonTypes|ExactValues)")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(InetAddress.class)
        .check(CODE);
    noClasses()
        .that()
        .resideInAPackage(module)
        .should()
        .accessTargetWhere(
            describe(
                "it does more with an address than print it",
                access ->
                    access.getTargetOwner().isAssignableTo(InetAddress.class)
                        && !access.getName().equals("toString")))
        .check(CODE);
  }

  @ParameterizedTest
  @ValueSource(strings = {REPLICATION, CODEC, JSON, RUNTIME})
  void readsNoClockAndDrawsNoUnseededNumber(String module) {
    Set<String> forbidden =
        Set.of(
            "java.lang.System.nanoTime()",
            "java.lang.System.currentTimeMillis()",
            "java.time.Instant.now()",
            "java.time.Clock.systemUTC()",
            "java.lang.Math.random()",
            "java.util.Random.<init>()",
            "java.util.SplittableRandom.<init>()",
            "java.util.UUID.randomUUID()",
            "java.security.SecureRandom.<init>()",
            "java.util.concurrent.ThreadLocalRandom.current()");
    noClasses()
        .that()
        .resideInAPackage(module)
        .should()
        .callCodeUnitWhere(
            describe(
                "it is a clock or a source of chance",
                call -> forbidden.contains(call.getTarget().getFullName())))
        .check(CODE);
  }

  @Test
  void replicationUsesNoThreads() {
    noClasses()
        .that()
        .resideInAPackage(REPLICATION)
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.lang\\.Thread.*|java\\.util\\.(Timer|concurrent\\..*)")
        .check(CODE);
  }

  @Test
  void theRuntimeStartsNoThreads() {
    String threads = "java\\.lang\\.Thread|java\\.util\\.(Timer|concurrent\\.(Executors|.*Pool.*))";
    noClasses()
        .that()
        .resideInAnyPackage(CODEC, JSON, RUNTIME)
        .should()
        .callCodeUnitWhere(
            describe(
                "it makes a thread or waits for one",
                call ->
                    call.getTargetOwner().getName().matches(threads)
                        && !call.getName().equals("currentThread")
                        && !(call.getOriginOwner().isEquivalentTo(ContextLoader.class)
                            && call.getName().endsWith("etContextClassLoader"))))
        .check(CODE);
  }

  @Test
  void larkfieldUsesOnlyThePublicApi() {
    classes()
        .that()
        .resideInAPackage("dev.holdfast.larkfield..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "dev.holdfast.larkfield..", "dev.holdfast.api..", "java..", "org.jspecify..")
        .check(CODE);
  }
}
