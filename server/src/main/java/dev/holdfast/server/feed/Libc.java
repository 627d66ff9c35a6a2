package dev.holdfast.server.feed;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** The two calls of Linux that a {@link Spool} needs. Each returns -1 if it fails or is missing. */
final class Libc {
  private static final MemorySegment FILE_NAME = Arena.global().allocateFrom("holdfast-feed");
  private static final @Nullable MethodHandle MEMFD_CREATE =
      find("memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final @Nullable MethodHandle SENDFILE =
      find("sendfile", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG));

  private Libc() {}

  static int memfdCreate(int flags) {
    try {
      return MEMFD_CREATE == null ? -1 : (int) MEMFD_CREATE.invokeExact(FILE_NAME, flags);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  static long sendfile(int socket, int file, MemorySegment offset, long count) {
    try {
      return SENDFILE == null ? -1 : (long) SENDFILE.invokeExact(socket, file, offset, count);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle find(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, signature))
        .orElse(null);
  }
}
