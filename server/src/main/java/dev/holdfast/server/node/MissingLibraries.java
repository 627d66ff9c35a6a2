package dev.holdfast.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Tells a jar that has been parted from its libraries from one that has been merged with them, and
 * whose manifest still names them. It runs none of the jar's code.
 */
public final class MissingLibraries {
  private MissingLibraries() {}

  /**
   * Returns a remark on the libraries that a jar's manifest names in vain, if there are any.
   *
   * @throws IOException if the application then lacks a class that it uses
   */
  public static Optional<String> check(Path jar) throws IOException {
    ClassPath code = ClassPath.of(jar);
    if (code.missing().isEmpty()) {
      return Optional.empty();
    }
    String missing = "names %s, not found beside it".formatted(String.join(" ", code.missing()));
    try (var files =
        new URLClassLoader(code.urls().toArray(URL[]::new), Application.class.getClassLoader())) {
      for (String used : classesUsedIn(jar)) {
        if (files.getResource(used + ".class") == null) {
          throw new IOException(
              "%s is not whole. Its manifest %s, and it uses the class %s, which is nowhere"
                  .formatted(jar, missing, used.replace('/', '.')));
        }
      }
    }
    return Optional.of("Its manifest %s. That is left out.".formatted(missing));
  }

  /** Merged libraries use optional classes, so only the application's own packages are read. */
  private static Set<String> classesUsedIn(Path jar) throws IOException {
    var used = new TreeSet<String>();
    try (var zip = new ZipFile(jar.toFile())) {
      String home = packageOfApplicationIn(zip);
      for (ZipEntry file : Collections.list(zip.entries())) {
        String name = file.getName();
        if (name.endsWith(".class")
            && (home.isEmpty() ? !name.contains("/") : name.startsWith(home))) {
          for (PoolEntry entry : ClassFile.of().parse(read(zip, file)).constantPool()) {
            if (entry instanceof MemberRefEntry member && !member.owner().asSymbol().isArray()) {
              used.add(member.owner().asInternalName());
            }
          }
        }
      }
    }
    return used;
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
