package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file by which a process tells its next run that its heap ran out. A crash, as in native
 * code, leaves it too, and from here on counts as the same.
 *
 * <p>No Java code runs between the {@code OutOfMemoryError} and the exit. The JVM does run the
 * shell command in {@code -XX:OnOutOfMemoryError}, and the one in {@code deploy/jvm/node.options}
 * creates the file that an environment variable names.
 */
public final class OutOfMemoryNote {
  private static final String VARIABLE = "HOLDFAST_OUT_OF_MEMORY_NOTE";

  private OutOfMemoryNote() {}

  /** Has this run leave {@code note} if its heap runs out, and returns whether the last one did. */
  public static boolean renew(Path note) throws IOException {
    boolean found = Files.deleteIfExists(note);
    setVariable(note.toAbsolutePath().toString());
    return found;
  }

  /** The launcher cannot set it, because the run folder may be named in a configuration file. */
  @SuppressWarnings("restricted")
  private static void setVariable(String value) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle setenv =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setenv"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT));
    int result;
    try (var arena = Arena.ofConfined()) {
      result = (int) setenv.invokeExact(arena.allocateFrom(VARIABLE), arena.allocateFrom(value), 1);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (result != 0) {
      throw new IOException("cannot set the environment variable " + VARIABLE);
    }
  }
}
