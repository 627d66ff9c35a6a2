/**
 * The one rule for overload and memory: admit new work only while its object is within its share,
 * and never refuse work that finishes admitted work.
 */
@NullMarked
package dev.holdfast.runtime.admission;

import org.jspecify.annotations.NullMarked;
