package dev.holdfast.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgottenClassesTest {
  public record Seat(int number) {}

  @Test
  void aLoadWhoseValueWasWrittenWithinASharedClassCanBeFreed() throws Exception {
    WeakReference<ClassLoader> load = writeInAList();

    Json.forgetClasses();
    var _ = Json.write(List.of(new Seat(2)));
    System.gc();

    assertThat(load.get()).isNull();
  }

  private static WeakReference<ClassLoader> writeInAList() throws Exception {
    URL classes = Seat.class.getProtectionDomain().getCodeSource().getLocation();
    try (var loader = new URLClassLoader(new URL[] {classes}, null)) {
      Object seat = loader.loadClass(Seat.class.getName()).getConstructor(int.class).newInstance(1);
      assertThat(Json.write(List.of(seat))).asString().isEqualTo("[{\"number\":1}]");
      return new WeakReference<>(loader);
    }
  }
}
