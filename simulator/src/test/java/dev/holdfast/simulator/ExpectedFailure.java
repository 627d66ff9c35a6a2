package dev.holdfast.simulator;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Turns the verdict of a test that is marked as a {@link KnownBug} around. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    expect(method.getExecutable().getAnnotation(KnownBug.class).value(), test);
  }

  /**
   * Anything but a failed assertion is let through, since it shows a broken test and not the bug.
   */
  static void expect(String bug, Invocation<Void> test) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError expected) {
      throw new TestAbortedException("Known bug " + bug + ": " + expected.getMessage(), expected);
    }
    throw new AssertionError(
        "The known bug " + bug + " no longer shows. Remove its mark, and its known issue.");
  }
}
