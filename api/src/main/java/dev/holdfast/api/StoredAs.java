package dev.holdfast.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets a component of a {@linkplain Context stored record} be renamed in Java and keep its data:
 * {@code record Account(@StoredAs("balance") long cents) {}}.
 *
 * <p>The component keeps the old name in state, messages and feeds, and in the JSON of {@link
 * Calls}, where any {@code JsonNaming} applies to the old name. The JSON that clients send and
 * receive has the Java name.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.METHOD, ElementType.PARAMETER})
public @interface StoredAs {
  /** The name that the component had when it was first stored. */
  String value();
}
