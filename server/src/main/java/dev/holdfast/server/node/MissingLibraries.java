package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import java.io.IOException;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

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

  /** Merged libraries use optional classes, so only the application's own are read. */
  private static Set<String> classesUsedIn(Path jar) throws IOException {
    var used = new TreeSet<String>();
    OwnClasses.forEachIn(
        jar,
        model -> {
          for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member && !member.owner().asSymbol().isArray()) {
              used.add(member.owner().asInternalName());
            }
          }
        });
    return used;
  }
}
