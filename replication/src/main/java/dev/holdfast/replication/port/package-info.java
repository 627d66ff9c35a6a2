/**
 * All that the protocol asks of the world. The server implements these with sockets and files, the
 * simulator with fakes.
 *
 * <p>Unless it says otherwise, each method is called on the node's loop and must not block, and
 * each callback runs on that loop, later, never from inside the call. A port that cannot keep its
 * word (a failed sync, a corrupt store) stops the node; it does not report an error.
 */
package dev.holdfast.replication.port;
