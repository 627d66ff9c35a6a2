package dev.holdfast.simulator;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a deterministic test that shows an open bug. The test runs, and is reported as skipped
 * while an assertion fails. Once it passes it fails the build, so that the mark goes with the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
@interface KnownBug {
  /** The bug's file in {@code journal/bugs}, less its ".md". */
  String value();
}
