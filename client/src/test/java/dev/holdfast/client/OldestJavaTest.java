package dev.holdfast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldestJavaTest {
  private static final Path THIS_JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  private static final String LIBRARIES = System.getProperty("java.class.path");

  @Test
  void java17SendsTheSameBytes(@TempDir Path folder) throws Exception {
    Path oldest = ReleaseIT.oldestJava();
    Assumptions.assumeFalse(oldest.equals(THIS_JAVA), "the machine has no Java 17");
    Path source =
        Files.copy(
            Documents.ROOT.resolve("client/src/test/resources/Bodies.txt"),
            folder.resolve("Bodies.java"));
    String[] flags = {"--release", "17", "-cp", LIBRARIES, "-d", "" + folder, "" + source};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, flags)).isZero();

    List<String> expected = callsOf(THIS_JAVA, folder);
    assertThat(expected.getFirst()).contains("[\"stalls\",\"balcony\"]");
    assertThat(callsOf(oldest, folder))
        .zipSatisfy(expected, (old, now) -> assertThat(old).isEqualTo(now));
  }

  @Test
  void numbersAreSpeltAsThisJavaSpellsThem() {
    var dice = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      Float single = Float.intBitsToFloat(dice.nextInt());
      Double wide = Double.longBitsToDouble(dice.nextLong());
      assertThat(StableNumbers.textOf(single)).isEqualTo(single.toString());
      assertThat(StableNumbers.textOf(wide)).isEqualTo(wide.toString());
    }
  }

  private static List<String> callsOf(Path java, Path classes) throws Exception {
    Process process =
        new ProcessBuilder(
                "" + java, "-cp", classes + ":" + LIBRARIES, "dev.holdfast.client.Bodies")
            .redirectErrorStream(true)
            .start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(printed).isZero();
    return printed.lines().toList();
  }
}
