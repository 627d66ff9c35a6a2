/**
 * What calls and messages have in common: each is a row in the log until it is done, and the loop
 * works on the copy that came through the gate. The store is read only for the rows that an earlier
 * owner left, or that did not fit in memory.
 */
@NullMarked
package dev.holdfast.runtime.outbox;

import org.jspecify.annotations.NullMarked;
