"""A service answers an upload of 1 MB from its headers alone, and closes, as RFC 9112 (9.5) lets it. That answer has reached the node, and must count.

Promised: a call ends "by a status that its destination accepts". Promised: "A refused call is not repeated before its `Retry-After`".
The service is Python's own server, with Ethernet's packet size. A plain client first shows that the answer can be read after the write has failed.
In the control the service reads each body before it answers.
"""

import collections
import http.server
import socket
import threading
import time

from staging.errands import CONTROL, ends, errands, response, start
from staging.rig import SHIFT, Rig, staged, verdict

PORT, SIZE, CALLS, attempts = 25890 + SHIFT, 1000000, 10, collections.Counter()


class Uploads(http.server.BaseHTTPRequestHandler):
    def do_POST(h):
        attempts[h.path] += 1
        if CONTROL:
            h.rfile.read(SIZE)
        h.wfile.write(
            response(429, b"{}", "Retry-After: 600", "Connection: close")
            if h.path.startswith("/limited/")
            else response(413, b"{}", "Connection: close")
        )


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def server_bind(s):
        s.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        super().server_bind()

    def handle_error(*_):
        pass


threading.Thread(target=Server(("127.0.0.1", PORT), Uploads).serve_forever, daemon=True).start()


def plain_upload():
    with socket.create_connection(("127.0.0.1", PORT), 10) as link:
        try:
            link.sendall(b"POST /plain HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % SIZE + bytes(SIZE))
        except OSError:
            pass
        return link.recv(12)


staged(all(plain_upload() == b"HTTP/1.1 413" for _ in range(50)), "this kernel drops the answer itself")

with Rig(errands(".withAnswers(status -> status == 200 || status == 413)"), 25800, "--set", f"service=http://127.0.0.1:{PORT}") as rig:
    staged(rig.whole(), "the cluster did not settle")
    for i in range(CALLS):
        for errand in "large", "limited":
            start(rig, errand, f"c{i}", size=SIZE)
            time.sleep(0.2)
    time.sleep(20)
    ended = len(ends(rig, "large"))
sent = {errand: [attempts[f"/{errand}/c{i}"] for i in range(CALLS)] for errand in ("large", "limited")}
print(f"{ended} of {CALLS} calls had ended by their 413 after 20 s; attempts of each call: {sent}")
verdict(
    [
        f"UNHEARD {errand}: {CALLS} calls were sent {sum(counts)} times, though each attempt was answered with {answer}"
        for (errand, counts), answer in zip(sent.items(), ("413, which the destination accepts", "429 and Retry-After: 600"))
        if sum(counts) > 1.5 * CALLS
    ]
)
