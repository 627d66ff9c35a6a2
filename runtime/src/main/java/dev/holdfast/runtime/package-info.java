/** A Holdfast node without its I/O: objects, their gates, and the routes between them. */
@NullMarked
package dev.holdfast.runtime;

import org.jspecify.annotations.NullMarked;
