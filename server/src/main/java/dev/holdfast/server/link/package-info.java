/**
 * Links between nodes: the {@code Network} port, over TCP, on the node's loop.
 *
 * <p>{@link dev.holdfast.server.link.Links} has a {@code Link} for each peer and lane. A link dials
 * on demand, and sends on the best {@code PeerConnection} that either end has opened. A connection
 * carries {@code Packet}s, the first of which is a {@code Hello}.
 */
package dev.holdfast.server.link;
