/** Keeps one object's blocking, spinning or heap-filling turns from harming the others. */
@NullMarked
package dev.holdfast.runtime.object.containment;

import org.jspecify.annotations.NullMarked;
