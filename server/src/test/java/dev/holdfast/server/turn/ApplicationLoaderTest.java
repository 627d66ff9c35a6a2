package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.net.JarURLConnection;
import java.net.URL;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.ObjectMapper;

@Timeout(120)
class ApplicationLoaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"spin", "catch", "stream", "regex"})
  void codeThatNeverReturnsIsStoppedOnceItIsGivenUp(String mistake) throws Exception {
    Consumer<String> code = load();
    Thread waiter = Thread.currentThread();
    var thrown = new CompletableFuture<Throwable>();

    var _ =
        HelperThread.run(() -> {
          waiter.interrupt(); // It gives up at once, and not after two seconds.
          thrown.complete(catchThrowable(() -> code.accept(mistake)));
        });
    var _ = Thread.interrupted();

    assertThat(thrown.get()).hasMessageContaining("taken longer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"exit", "halt"})
  void theProcessCannotBeEnded(String mistake) throws Exception {
    Consumer<String> code = load();

    assertThat(catchThrowable(() -> code.accept(mistake))).hasMessageContaining("may not end");
  }

  @Test
  void everyClassOfALargeLibraryStillPassesTheVerifier() throws Exception {
    var jar =
        (JarURLConnection) ObjectMapper.class.getResource("ObjectMapper.class").openConnection();
    var names =
        jar.getJarFile().stream()
            .map(JarEntry::getName)
            .filter(it -> it.endsWith(".class") && !it.contains("-"))
            .map(it -> it.replace(".class", "").replace('/', '.'))
            .toList();

    try (var loader = loader(jar.getJarFileURL(), ObjectMapper.class.getPackageName())) {
      for (String name : names) {
        // Listing the methods links the class.
        var _ = loader.loadClass(name).getDeclaredMethods();
      }
      assertThat(loader.loadClass(names.getFirst()).getClassLoader()).isSameAs(loader);
    }
  }

  @SuppressWarnings("unchecked")
  private static Consumer<String> load() throws ReflectiveOperationException {
    URL classes = Careless.class.getProtectionDomain().getCodeSource().getLocation();
    Class<?> rewritten =
        loader(classes, ApplicationLoaderTest.class.getName()).loadClass(Careless.class.getName());
    return (Consumer<String>) rewritten.getConstructor().newInstance();
  }

  /** Its parent hides the classes with this prefix, or they would never be rewritten. */
  private static ApplicationLoader loader(URL location, String prefix) {
    var parent =
        new ClassLoader(ApplicationLoaderTest.class.getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith(prefix)) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    return new ApplicationLoader(location, parent);
  }

  public static final class Careless implements Consumer<String> {
    @Override
    public void accept(String mistake) {
      switch (mistake) {
        case "exit" -> System.exit(1);
        case "halt" -> Runtime.getRuntime().halt(1);
        case "regex" -> {
          var _ = ("a".repeat(200) + "!").matches("(.*a){30}");
        }
        case "stream" -> Stream.generate(() -> mistake).forEach(_ -> Thread.onSpinWait());
        case "catch" -> {
          while (true) {
            try {
              accept("spin");
            } catch (Throwable ignored) {
              Thread.onSpinWait();
            }
          }
        }
        default -> {
          while (true) {
            Thread.onSpinWait();
          }
        }
      }
    }
  }
}
