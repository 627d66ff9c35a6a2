"""A service refuses requests that have no User-Agent, as many public APIs and their firewalls do. A call must get through.

RFC 9110, 10.1.5, says that one should be sent. Destination has no way to add this header or any other, such as Authorization."""

import collections
import http.server
import threading

from staging.rig import SHIFT, Rig, lab, staged, verdict, within

PORT, attempts = 23149 + SHIFT, collections.Counter()


class Hook(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1

    def do_POST(h):
        h.rfile.read(int(h.headers["Content-Length"]))
        attempts[h.path] += 1
        if h.path == "/guarded" and not h.headers["User-Agent"]:
            h.send_response(403)
            Hook.names = list(h.headers)
        else:
            h.send_response(200)
        h.send_header("Content-Length", "0")
        h.end_headers()

    def log_message(*_):
        pass


class Server(http.server.ThreadingHTTPServer):
    def handle_error(*_):
        pass


threading.Thread(target=Server(("127.0.0.1", PORT), Hook).serve_forever, daemon=True).start()
MORE = """record Nothing() {}
static final class Caller { final Counter handled; final Calls<Nothing> calls;
  Caller(Context self) { handled = self.counter("handled"); calls = self.calls("c", "hook", Nothing.class, Void.class, (_, _) -> handled.next()); } }"""
DEFINE = (
    """app.destination(Destination.at("hook", URI.create("http://127.0.0.1:%d")));
app.type("caller", Caller::new).get("/callers/{id}", (c, _) -> Reply.ok(c.handled.get()))
  .post("/callers/{id}", (c, r) -> { c.calls.post("/" + r.query("to").get(), new Nothing()); return Reply.noContent(); });"""
    % PORT
)
with Rig(lab(MORE=MORE, DEFINE=DEFINE), 23100) as rig:

    def call(path):
        staged(rig.ask("n1", "POST", "/callers/c?to=" + path)[0] == 204, "a write failed")

    call("control")
    staged(within(20, lambda: rig.get("/callers/c") == 1), "the control was not handled")
    call("guarded")
    handled = within(15, lambda: rig.get("/callers/c") == 2)
    staged(attempts["/guarded"], "the call was never sent")
verdict([] if handled else [f"FOR EVER: refused {attempts['/guarded']} times, with only the headers {Hook.names}"])
