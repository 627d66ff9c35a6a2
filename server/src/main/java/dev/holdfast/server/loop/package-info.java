/**
 * The threads that wait on sockets, when they wake, and the way work passes between them. A node
 * has several {@link dev.holdfast.server.loop.Loop}s. The one that runs the protocol, the gates and
 * the links is <em>the</em> loop.
 */
package dev.holdfast.server.loop;
