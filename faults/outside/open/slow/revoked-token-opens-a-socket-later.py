"""A member sends a request whose reply is deferred for 150 s, and behind it on the same connection a request for a WebSocket. The token is revoked at once.
No watch or socket may then be opened for it, more than two minutes later.

docs/security.md: WebSockets "are checked again every minute, or two under load". With --control the request for the WebSocket is sent after
the first answer."""

import socket
import time

from staging.guarding import CLUB, Secret, knows
from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, frame

secret, bad = Secret("one=first two=second"), []


def upgrade(kind):
    return (
        f"GET /private/a/{kind}?token=one HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: "
        f"websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
    ).encode()


def drain(k, seconds):
    got = b""
    k.settimeout(seconds)
    try:
        while part := k.recv(1 << 16):
            got += part
            k.settimeout(3)
    except OSError:
        pass
    return got


with Rig(lab(**CLUB), 27810, *secret.flags, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    lines = {kind: socket.create_connection(("127.0.0.1", rig.port("n1"))) for kind in ("board", "desk")}
    for kind, k in lines.items():
        k.sendall(
            b"POST /clubs/b/linger?seconds=150 HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n" + (b"" if CONTROL else upgrade(kind))
        )
    time.sleep(3)
    secret.set("two=second")
    staged(within(15, lambda: knows(rig, "one") == {401}), "the token was not revoked")
    began = time.monotonic()
    time.sleep(125)
    staged(rig.ask("n1", "POST", "/clubs/a?token=two", {"text": "for members"})[0] == 200, "a member cannot write")
    for kind, k in lines.items():
        got = drain(k, 40)
        staged(got.startswith(b"HTTP/1.1 204"), f"the deferred reply was {got[:100]}")
        if CONTROL:
            k.sendall(upgrade(kind))
            got += drain(k, 3)
        if b"for members" in got:
            bad.append(
                f"WATCH: {time.monotonic() - began:.0f} s after its token was revoked, a watch was opened and shown the members' board"
            )
        if kind == "desk" and b"HTTP/1.1 101" in got:
            k.sendall(frame(1, b"forged"))
            time.sleep(2)
            if (last := rig.get("/clubs/a")["last"])["text"] == "forged":
                bad.append(f"WRITE: {time.monotonic() - began:.0f} s after its token was revoked, a socket was opened and saved {last}")
verdict(bad)
