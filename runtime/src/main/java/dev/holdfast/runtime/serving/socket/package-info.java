/**
 * Two-way WebSockets. All the sockets that one node has to one object form a <em>session</em>.
 *
 * <p>The entry node numbers a session's {@link dev.holdfast.runtime.serving.socket.Input inputs},
 * and forwards them until they are acknowledged. The owner runs each as a turn, and a turn that
 * writes also stores its input's number, so no later owner runs it again.
 *
 * <p>What turns send goes back in a stream of frames. A turn that writes also stores what it sends,
 * until every session has acknowledged it, and a new stream begins with what its session has
 * missed.
 */
@NullMarked
package dev.holdfast.runtime.serving.socket;

import org.jspecify.annotations.NullMarked;
