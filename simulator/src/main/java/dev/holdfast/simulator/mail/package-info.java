/** An application that only sends messages, to check what becomes of them after a loss. */
@NullMarked
package dev.holdfast.simulator.mail;

import org.jspecify.annotations.NullMarked;
