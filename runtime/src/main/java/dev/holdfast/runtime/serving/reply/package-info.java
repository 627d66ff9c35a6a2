/** Replies that a handler has put off, and the clients that wait for them on their entry nodes. */
@NullMarked
package dev.holdfast.runtime.serving.reply;

import org.jspecify.annotations.NullMarked;
