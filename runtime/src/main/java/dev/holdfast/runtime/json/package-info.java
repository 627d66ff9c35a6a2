/**
 * A fast path for the JSON of plain records. Jackson defines what JSON means in Holdfast, and this
 * package only reaches the same result sooner: at any class or input that is unusual, and at any
 * error, it gives up and its caller asks Jackson. {@code PlainJsonTest} compares the two.
 */
@NullMarked
package dev.holdfast.runtime.json;

import org.jspecify.annotations.NullMarked;
