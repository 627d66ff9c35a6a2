"""Tells a service which node has dialled it. Node n1 dials with one time to live, n2 with one more, and so on."""
import socket

FIRST_TTL = 100
TCP_SAVE_SYN, TCP_SAVED_SYN = 27, 28


def listen(port: int) -> socket.socket:
    listener = socket.create_server(("127.0.0.1", port))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)
    return listener


def node_of(connection: socket.socket) -> str | None:
    """Linux tells only once, and not at all after a SYN cookie."""
    syn = connection.getsockopt(socket.IPPROTO_TCP, TCP_SAVED_SYN, 256)
    return f"n{syn[8] - FIRST_TTL + 1}" if syn else None
