package dev.holdfast.sandbox;

import dev.holdfast.runtime.guard.Guard;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an application's classes call once the {@link ApplicationLoader} has rewritten them. At a
 * checkpoint, a {@link HelperThread} that has taken too long or too much memory throws, and so does
 * a {@link TurnThread} whose turn has been given up. Any other thread throws only in a load that
 * has been discarded.
 */
public final class CancellationPoints {
  private static final String MAY_NOT_EXIT = "an application may not end the node's process";

  private CancellationPoints() {}

  /** Comes before each turn of a loop. */
  public static void pass() {
    if (Thread.currentThread() instanceof CheckedThread thread) {
      thread.checkpoint();
    } else {
      CheckedThread.abortIfBanished();
    }
  }

  /** Comes before an array is made. */
  public static void beforeAllocating(long bytes) {
    if (Thread.currentThread() instanceof CheckedThread thread) {
      thread.beforeAllocating(bytes);
    }
  }

  /** Comes first in each {@code catch}, and in what closes the resources of a {@code try}. */
  public static void beforeCatching(Object thrown) {
    Guard.onThrown(thrown);
    StoppableThread.onThrown(thrown);
    if (Thread.currentThread() instanceof CheckedThread thread) {
      thread.beforeCatching();
    }
  }

  /** Replaces {@link System#exit}. */
  @SuppressWarnings("DoNotCallSuggester") // Rewritten classes do call it.
  public static void exit(int status) {
    throw new UnsupportedOperationException(MAY_NOT_EXIT + " (with status " + status + ")");
  }

  /** Replaces {@link Runtime#exit}. */
  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  /** Replaces {@link Runtime#halt}. */
  public static void halt(Runtime runtime, int status) {
    exit(status);
  }

  /** Comes before {@link Method#invoke}. */
  public static void beforeInvoking(Method method) {
    if (exits(method.getDeclaringClass().getName(), method.getName())) {
      throw new UnsupportedOperationException(MAY_NOT_EXIT);
    }
  }

  /** Takes each handle that has been looked up, and returns another if it would end the process. */
  public static MethodHandle harmless(MethodHandle found) throws ReflectiveOperationException {
    MethodHandleInfo method;
    try {
      method = MethodHandles.publicLookup().revealDirect(found);
    } catch (IllegalArgumentException notOfAPublicMethod) {
      return found;
    }
    return exits(method.getDeclaringClass().getName(), method.getName())
        ? MethodHandles.lookup()
            .findStatic(CancellationPoints.class, method.getName(), found.type())
        : found;
  }

  static boolean exits(String className, String method) {
    return (className.equals("java.lang.System") || className.equals("java.lang.Runtime"))
        && (method.equals("exit") || method.equals("halt"));
  }

  /** Replaces {@link String#repeat}. */
  public static String repeat(String text, int count) {
    beforeAllocating((long) text.length() * count);
    return text.repeat(count);
  }

  /** Replaces {@link Pattern#matcher}, which may backtrack for ever. */
  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(
        Thread.currentThread() instanceof CheckedThread ? new CheckedText(text) : text);
  }

  /** Replaces {@link Pattern#matches}. */
  public static boolean matches(String regex, CharSequence text) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  /** Replaces {@link String#matches}. */
  public static boolean matches(String text, String regex) {
    return matcher(Pattern.compile(regex), text).matches();
  }

  /** Replaces {@link InputStream#readAllBytes}, which may inflate a few bytes to any size. */
  public static byte[] readAllBytes(InputStream in) throws IOException {
    if (!(Thread.currentThread() instanceof StoppableThread) || hasOwnReadAllBytes(in)) {
      return in.readAllBytes();
    }
    return new FilterInputStream(in) {
      private long readBytes;

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        // All that is read is copied into one array in the end.
        beforeAllocating(readBytes);
        int read = super.read(into, offset, length);
        readBytes += read;
        return read;
      }
    }.readAllBytes();
  }

  /** Such a method may check a length or a signature, so it must not be bypassed. */
  private static boolean hasOwnReadAllBytes(InputStream in) {
    try {
      return in.getClass().getMethod("readAllBytes").getDeclaringClass() != InputStream.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every stream has it", e);
    }
  }

  private record CheckedText(CharSequence text) implements CharSequence {
    @Override
    public char charAt(int index) {
      pass();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }
}
