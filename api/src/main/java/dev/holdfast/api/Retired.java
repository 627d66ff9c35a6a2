package dev.holdfast.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the components that a {@linkplain Context stored record} has lost on purpose, or the
 * constants that a stored enum has.
 *
 * <p>A record needs this once it has both lost a component and gained one, since that could also be
 * a rename. An enum needs it for every constant that it loses, and a value that still holds such a
 * constant cannot be read.
 *
 * @see Definition#retired
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Retired {
  /** The names under which they were stored. */
  String[] value();
}
