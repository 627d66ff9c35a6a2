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
 * <p>Each component and constant that is lost needs this in every later jar, and its name can never
 * be used again. A value that still holds such a constant cannot be read. One that holds such a
 * component can. Before it is overwritten or removed, it is copied as it is to the cell or map
 * {@code name#retired}, which a later jar may declare with the earlier record, to read or clear it:
 * {@code self.cell("best#retired", OldBid.class)}. If that name is taken, the copy goes to {@code
 * name#retired2}, and so on. That record needs any {@code Retired} that it had. A copy stays until
 * its object is deleted. Messages get no copies.
 *
 * <p>If a turn's copies exceed its 4 MiB, they are saved first and the turn runs again, so a copy
 * can exist while its value is live. Such a turn must clear old copies before it overwrites their
 * value.
 *
 * <p>A jar that has not retired the component, whether it still has it or never had it, cannot use
 * the values that this record has stored.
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
