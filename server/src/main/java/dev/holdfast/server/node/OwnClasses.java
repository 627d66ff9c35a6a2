package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Reads the classes of a jar that are in its application's package, or below it. */
final class OwnClasses {
  private OwnClasses() {}

  static void forEachIn(Path jar, Consumer<ClassModel> reader) throws IOException {
    try (var zip = new ZipFile(jar.toFile())) {
      String home = packageOfApplicationIn(zip);
      for (ZipEntry file : Collections.list(zip.entries())) {
        String name = file.getName();
        if (name.endsWith(".class")
            && (home.isEmpty() ? !name.contains("/") : name.startsWith(home))) {
          try {
            reader.accept(ClassFile.of().parse(read(zip, file)));
          } catch (IllegalArgumentException _) {
            // A jar runs with a file that is no class, as long as nothing loads it.
          }
        }
      }
    }
  }

  private static String packageOfApplicationIn(ZipFile jar) throws IOException {
    ZipEntry service = jar.getEntry("META-INF/services/" + Application.class.getName());
    String name =
        service == null ? "" : new String(read(jar, service), UTF_8).replaceAll("#.*", "").strip();
    return name.substring(0, name.lastIndexOf('.') + 1).replace('.', '/');
  }

  private static byte[] read(ZipFile jar, ZipEntry file) throws IOException {
    try (InputStream in = jar.getInputStream(file)) {
      return in.readAllBytes();
    }
  }
}
