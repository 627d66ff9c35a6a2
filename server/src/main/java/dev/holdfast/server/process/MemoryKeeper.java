package dev.holdfast.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a killed node's sockets close at once, which is how its followers learn of its death.
 *
 * <p>Linux frees a process's memory before it closes its sockets, and that takes 0.1 to 0.3 s. But
 * memory is freed only with its last user. So a child process shares this one's memory, and none of
 * its sockets. All that it does is to read a pipe, which ends when this process's descriptors
 * close. Then it exits, and frees the memory while the takeover is under way.
 */
public final class MemoryKeeper {
  private static final Logger log = LoggerFactory.getLogger(MemoryKeeper.class);
  private static final int O_CLOEXEC = 0x80000;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int CLONE_VM = 0x100;
  private static final int UNBUFFERED = 2;
  private static final int STACK_BYTES = 256 << 10;
  private static final int STACK_ALIGNMENT = 16;

  private final MethodHandle pipe2 = link("pipe2", JAVA_INT, ADDRESS, JAVA_INT);
  private final MethodHandle fdopen = link("fdopen", ADDRESS, JAVA_INT, ADDRESS);
  private final MethodHandle setvbuf =
      link("setvbuf", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);
  private final MethodHandle closeRange =
      link("close_range", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private final MethodHandle clone = link("clone", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS);
  private final MethodHandle setpgid = link("setpgid", JAVA_INT, JAVA_INT, JAVA_INT);
  private final MemorySegment readByte = find("fgetc_unlocked");

  private MemoryKeeper() {}

  /**
   * Call it before any socket is open. Where the system is not Linux 5.9 or later, or declines, a
   * death is only noticed later.
   */
  public static void start() {
    var child = new CompletableFuture<Integer>();
    Thread.ofPlatform().name("memory-keeper").daemon().start(() -> run(child));
    log.debug("The memory's keeper is process {}", child.exceptionally(_ -> -1).join());
  }

  private static void run(CompletableFuture<Integer> child) {
    try {
      child.complete(new MemoryKeeper().spawn());
    } catch (Throwable unsupported) {
      child.completeExceptionally(unsupported);
    }
    // The child uses this thread's errno, so the thread must stay.
    while (true) {
      LockSupport.park();
    }
  }

  private int spawn() throws Throwable {
    Arena forever = Arena.global();
    MemorySegment ends = forever.allocate(JAVA_INT, 2);
    if ((int) pipe2.invokeExact(ends, O_CLOEXEC) != 0) {
      return -1;
    }
    int readEnd = ends.getAtIndex(JAVA_INT, 0);
    int writeEnd = ends.getAtIndex(JAVA_INT, 1);
    var pipe = (MemorySegment) fdopen.invokeExact(readEnd, forever.allocateFrom("r"));
    // With a buffer, the child would call malloc, whose cache belongs to this thread.
    int _ = (int) setvbuf.invokeExact(pipe, MemorySegment.NULL, UNBUFFERED, 0L);
    MemorySegment stackTop = forever.allocate(STACK_BYTES, STACK_ALIGNMENT).asSlice(STACK_BYTES);

    // The child gets a copy of this thread's descriptors, which must lack the end that it waits on.
    // From here on this thread has descriptors of its own, so it must open no file and log nothing.
    if ((int) closeRange.invokeExact(writeEnd, writeEnd, CLOSE_RANGE_UNSHARE) != 0) {
      return -1;
    }
    int child = (int) clone.invokeExact(readByte, stackTop, CLONE_VM, pipe);
    if (child > 0) {
      // A signal that stops the node's whole group must not keep the child from ever exiting.
      int _ = (int) setpgid.invokeExact(child, child);
    }
    return child;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    return Linker.nativeLinker()
        .downcallHandle(find(name), FunctionDescriptor.of(result, parameters));
  }

  private static MemorySegment find(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
