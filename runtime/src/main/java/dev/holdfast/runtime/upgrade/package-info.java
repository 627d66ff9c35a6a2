/**
 * The check that a jar must pass before it runs: that it can read and handle all that the cluster's
 * earlier jars may have left. It gives an early and clear refusal. No read depends on it, since
 * each value is checked again against the schema that it was stored with.
 */
@NullMarked
package dev.holdfast.runtime.upgrade;

import org.jspecify.annotations.NullMarked;
