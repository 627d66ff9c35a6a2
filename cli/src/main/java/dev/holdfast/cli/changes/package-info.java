/** The command {@code changes}, and the places that its stream can go to. */
@NullMarked
package dev.holdfast.cli.changes;

import org.jspecify.annotations.NullMarked;
