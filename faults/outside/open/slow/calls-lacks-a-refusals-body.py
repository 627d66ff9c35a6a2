#!/usr/bin/env python3
"""A service refuses a call, and says why in its answer's body. `holdfast calls` must show the reason.

The control looks for the status instead. See journal/bugs/limits-of-the-tools.md.
"""
import http.server
import sys
import threading

from staging.rig import Rig, holdfast, staged, verdict, within
from staging.versions import jar

REASON = "the currency is missing"
APPLICATION = """
record Order(int cents) {}
static final class Till {
  final Calls<Order> calls;
  Till(Context self) { calls = self.calls("c", "bank", Order.class, Void.class, (_, _) -> {}); }
}
public void define(Definition app) {
  app.destination(Destination.at("bank", URI.create("http://127.0.0.1:20999")));
  app.type("till", Till::new).post("/tills/{id}", (till, _) -> { till.calls.post("/orders", new Order(5)); return Reply.noContent(); });
}
"""


class Bank(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(422)
        self.send_header("Content-Length", str(len(REASON)))
        self.end_headers()
        self.wfile.write(REASON.encode())

    def log_message(self, format: str, *args: object) -> None:
        pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 20999), Bank).serve_forever, daemon=True).start()
with Rig(jar(APPLICATION), 21000) as rig:
    staged(rig.whole() and rig.ask("n1", "POST", "/tills/t")[0] == 204, "the write failed")
    shown = staged(within(60, lambda: "422" in (it := holdfast("calls", *rig.admin())[1]) and it), "the call is not listed")
print(shown)
verdict(["UNEXPLAINED: the command does not say why the call is refused"] * (("422" if "--control" in sys.argv else REASON) not in shown))
