package dev.holdfast.runtime.guard;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/**
 * Runs the runtime's static initializers ahead of any handler. A handler may call the runtime with
 * a nearly full stack, and a class whose initializer overflows is unusable until the JVM restarts.
 */
public final class Initializers {
  private static final List<String> PACKAGES =
      List.of(
          "dev/holdfast/api/",
          "dev/holdfast/codec/",
          "dev/holdfast/json/",
          "dev/holdfast/runtime/",
          "dev/holdfast/replication/wire/");

  private Initializers() {}

  /** Initializes each of the runtime's classes that {@code root} refers to, however indirectly. */
  public static void runFrom(Class<?> root) {
    var unread = new ArrayDeque<>(List.of(root.getName().replace('.', '/')));
    var seen = new HashSet<>(unread);
    while (!unread.isEmpty()) {
      for (PoolEntry entry : initialize(unread.remove(), root.getClassLoader()).constantPool()) {
        if (entry instanceof ClassEntry used && isOurs(used) && seen.add(used.asInternalName())) {
          unread.add(used.asInternalName());
        }
      }
    }
  }

  private static boolean isOurs(ClassEntry type) {
    return PACKAGES.stream().anyMatch(type.asInternalName()::startsWith);
  }

  private static ClassModel initialize(String name, ClassLoader loader) {
    try (InputStream in = loader.getResourceAsStream(name + ".class")) {
      ClassModel type = ClassFile.of().parse(Objects.requireNonNull(in, name).readAllBytes());
      if (type.methods().stream()
          .anyMatch(it -> it.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))) {
        Class.forName(name.replace('/', '.'), true, loader);
      }
      return type;
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot read the class " + name, e);
    }
  }
}
