/** Two-way WebSockets: their threads, their frames, and the bounds on what a client can hold. */
@NullMarked
package dev.holdfast.server.socket;

import org.jspecify.annotations.NullMarked;
