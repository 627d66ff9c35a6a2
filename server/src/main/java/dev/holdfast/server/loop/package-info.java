/** The threads that wait on sockets, and the way work passes between them. */
package dev.holdfast.server.loop;
