package dev.holdfast.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.invoke.MethodType;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A jar that was built against a release must still link. The examples cannot show that, because a
 * refactoring changes them together with the API. The list has the API, the client and the testkit
 * of 2a26d29. Add to it at each release, and remove a line only with a step in the changelog.
 */
class ReleasedApiIT {
  @Test
  void everyReleasedTypeStillHasEveryReleasedMember() throws IOException, ClassNotFoundException {
    String released = Files.readString(Path.of("src/test/resources/released-api.txt"));

    URL[] testkit = {jarOf("testkit"), jarOf("simulator")};

    try (var loader = new URLClassLoader(testkit, getClass().getClassLoader())) {
      for (String paragraph : released.split("\n\n", -1)) {
        List<String> lines = paragraph.lines().toList();
        assertThat(namesIn(loader.loadClass(lines.getFirst()))).containsAll(lines);
      }
    }
  }

  private static URL jarOf(String module) throws IOException {
    return Path.of("..", module, "target", "holdfast-" + module + ".jar").toUri().toURL();
  }

  /** Returns a type's name, and the name and descriptor of each of its public members. */
  private static List<String> namesIn(Class<?> type) {
    var names = new ArrayList<>(List.of(type.getName()));
    for (var field : type.getFields()) {
      names.add(field.getName() + " " + field.getType().descriptorString());
    }
    for (var constructor : type.getConstructors()) {
      names.add("<init> " + descriptorOf(void.class, constructor.getParameterTypes()));
    }
    for (var method : type.getMethods()) {
      names.add(
          method.getName()
              + " "
              + descriptorOf(method.getReturnType(), method.getParameterTypes()));
    }
    return names;
  }

  private static String descriptorOf(Class<?> result, Class<?>[] parameters) {
    return MethodType.methodType(result, parameters).descriptorString();
  }
}
