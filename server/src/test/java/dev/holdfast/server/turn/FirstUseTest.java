package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class FirstUseTest {
  @Test
  void aClassOfTheNodesThatAHandlerFirstNamesOnAFullStackStaysUsable() throws Exception {
    URL classes = Walker.class.getProtectionDomain().getCodeSource().getLocation();
    String name = Walker.class.getName();
    try (var loader = ApplicationLoaderTest.loader(classes, name)) {
      var walker = (IntUnaryOperator) loader.loadClass(name).getConstructor().newInstance();

      var endless =
          CompletableFuture.supplyAsync(
              () -> walker.applyAsInt(-1), turn -> new TurnThread(turn, "turn").start());

      assertThatThrownBy(endless::join).hasCauseInstanceOf(StackOverflowError.class);
      assertThat(walker.applyAsInt(3)).isEqualTo(3);
    }
  }

  /** The application's only class. */
  public static final class Walker implements IntUnaryOperator {
    @Override
    public int applyAsInt(int depth) {
      try {
        return depth == 0 ? 0 : 1 + applyAsInt(depth - 1);
      } finally {
        var _ = Library.SIZE;
      }
    }
  }

  /** No reload replaces it. */
  public static final class Library {
    public static final int SIZE = count(100);

    private Library() {}

    private static int count(int left) {
      return left == 0 ? 0 : 1 + count(left - 1);
    }
  }
}
