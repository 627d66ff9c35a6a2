package dev.holdfast.faults.it;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Application;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs the tests' own applications, each with its whole package. */
final class Jars {
  private Jars() {}

  static Path of(Class<? extends Application> application) throws IOException {
    Path classes = Cluster.checkout().resolve("faults/target/test-classes");
    // A file of its own, since another test may be running the same application.
    Path jar = Files.createTempFile(classes.getParent(), application.getSimpleName(), ".jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Path file :
          Folders.tree(classes.resolve(application.getPackageName().replace('.', '/')))) {
        if (Files.isRegularFile(file)) {
          out.putNextEntry(new JarEntry(classes.relativize(file).toString()));
          Files.copy(file, out);
        }
      }
      out.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
      out.write(application.getName().getBytes(UTF_8));
    }
    return jar;
  }
}
