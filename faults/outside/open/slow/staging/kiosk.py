"""What the cases about cancelled calls and about sockets share. Importing it moves the script into a loopback network of its own."""

import collections
import http.server
import os
import random
import resource
import sys
import threading
import time

from staging.rig import Rig, lab, staged, within
from staging.tickets import Venue

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})

os.system("ip link set lo up")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
CONTROL = "--control" in sys.argv

KIOSK = """record Remark(long millis, String what, String name) {}
static final class Kiosk {
  final Context self; final Counter length; final OrderedMap<Long, Remark> remarks; final OrderedMap<String, dev.holdfast.api.Call> calls;
  final OrderedMap<String, String> names; final HttpCaller<String> charges; final Sockets guests;
  Kiosk(Context self) {
    this.self = self; length = self.counter("length"); remarks = self.map("remarks", Long.class, Remark.class);
    calls = self.map("calls", String.class, dev.holdfast.api.Call.class); names = self.map("names", String.class, String.class);
    charges = self.httpCaller("charged", "bank", String.class, (name, result) -> note(result instanceof CallResult.Answered ? "answered" : "expired", name));
    guests = self.sockets("guests", (_, it) -> note("said", it.text()), it -> note("closed", names.get(it.id()).orElseThrow()));
  }
  void note(String what, String name) { remarks.put(length.next(), new Remark(self.now().toEpochMilli(), what, name)); }
  Reply charge(Request r) {
    var call = CallRequest.of("POST", "/" + r.path("name")); long deadline = r.query("deadline", 0, 0, 1 << 30);
    calls.put(r.path("name"), charges.start(deadline > 0 ? call.withDeadline(java.time.Duration.ofMillis(deadline)) : call, r.path("name")));
    return Reply.ok("started"); }
  Reply cancel(Request r) { return Reply.ok(self.cancel(calls.get(r.path("name")).orElseThrow()).name()); }
  Reply join(Request r) { var socket = guests.accept(); names.put(socket.id(), r.path("name")); note("opened", r.path("name")); return socket; }
  Reply read(Request r) { return Reply.ok(remarks.after(0L, 5000).stream().map(it -> it.getValue()).toList()); }
}"""
ROUTES = """app.destination(Destination.at("bank", java.net.URI.create("http://127.0.0.1:28999")));
app.type("kiosk", Kiosk::new).post("/kiosks/{id}/calls/{name}", Kiosk::charge).delete("/kiosks/{id}/calls/{name}", Kiosk::cancel)
  .socket("/kiosks/{id}/live/{name}", Kiosk::join).get("/kiosks/{id}", Kiosk::read);"""


class Kiosks(Rig):
    """A kiosk makes and cancels calls to a bank, takes sockets, and notes each of their turns."""

    freeze = Venue.freeze

    def __init__(s, *flags, nodes=3):
        super().__init__(lab(MORE=KIOSK, DEFINE=ROUTES), 28900, *flags, nodes=nodes)
        staged(s.whole(), "the cluster is not whole")
        time.sleep(4)

    def owner(s, kiosk, through=None):
        return s.ask(through or s.up()[0], "GET", f"/objects/kiosk/{kiosk}", kind="admin")[1]["owner"]

    def change(s, n, method, path):
        key = {"Idempotency-Key": str(random.random())}
        return staged(within(40, lambda: (r := s.ask(n, method, path, headers=key))[0] == 200 and r), f"{method} {path} is not answered")[1]

    def remarks(s, kiosk, what):
        return [it for it in s.get(f"/kiosks/{kiosk}") if it["what"] == what]


class Bank:
    """Answers each attempt as `rule(name, body)` says, with a status, headers and a body. `came` has the times of each call's attempts."""

    def __init__(s, rule):
        s.rule, s.came = rule, collections.defaultdict(list)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def do_POST(h):
                s.came[h.path[1:]].append(time.monotonic())
                status, headers, body = s.rule(h.path[1:], h.rfile.read(int(h.headers["Content-Length"] or 0)))
                h.send_response(status)
                for name, value in {**headers, "Content-Length": len(body)}.items():
                    h.send_header(name, value)
                h.end_headers()
                h.wfile.write(body)

            def log_message(*_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(*_):
                pass

        threading.Thread(target=Server(("127.0.0.1", 28999), Handler).serve_forever, daemon=True).start()
