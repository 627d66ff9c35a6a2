package dev.holdfast.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A task begins while the heap is nearly full of other things, in a JVM of its own. */
@Timeout(120)
class FullHeapTest {
  @Test
  void aTaskThatKeepsNothingIsNotBlamed() throws IOException {
    assertThat(outcomeOf("garbage")).isEqualTo("finished");
  }

  @Test
  void oneThatKeepsAllIsStopped() throws IOException {
    assertThat(outcomeOf("hoard")).isEqualTo("It is filling the heap.");
  }

  private static String outcomeOf(String work) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(
                java, "-Xmx128m", "-XX:+UseG1GC", "-cp", classes, Crowded.class.getName(), work)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (var output = process.inputReader()) {
      return output.readAllAsString();
    }
  }

  static final class Crowded {
    private static final int PIECE_BYTES = 8 << 10;
    private static final Deque<byte[]> KEPT = new ArrayDeque<>();

    private Crowded() {}

    static void main(String[] words) throws InterruptedException {
      while (KEPT.size() < Runtime.getRuntime().maxMemory() / 32 * 25 / PIECE_BYTES) {
        KEPT.add(new byte[PIECE_BYTES]);
      }
      Runnable task = () -> System.out.print(work(words[0].equals("hoard")));
      var helper =
          new StoppableThread(
              () -> ((StoppableThread) Thread.currentThread()).runMetered(task, () -> {}),
              "helper");
      helper.start();
      helper.join();
    }

    private static String work(boolean hoards) {
      try {
        for (int i = 0; hoards || i < 2_000; i++) {
          CancellationPoints.beforeAllocating(PIECE_BYTES);
          KEPT.add(new byte[PIECE_BYTES]);
          if (!hoards) {
            KEPT.removeLast();
          }
        }
        return "finished";
      } catch (Error stopped) {
        return String.valueOf(stopped.getMessage());
      }
    }
  }
}
