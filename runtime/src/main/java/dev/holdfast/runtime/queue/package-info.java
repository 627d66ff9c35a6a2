/**
 * The durable queues of one object, which calls, messages and timers are all made of, and the
 * waking of objects whose queues have work.
 */
@NullMarked
package dev.holdfast.runtime.queue;

import org.jspecify.annotations.NullMarked;
