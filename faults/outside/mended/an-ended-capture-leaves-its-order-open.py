#!/usr/bin/env python3
"""An operator ends a capture that its provider keeps refusing. The checkout must then ask the provider, and settle the order.

The provider takes no connection from just before the order until after it. See journal/bugs/an-ended-call-left-its-order-open.md.
"""
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within


class Provider(BaseHTTPRequestHandler):
    captures = 0

    def answer(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        Provider.captures += self.path.endswith("/capture")
        self.send_response(503 if self.path.endswith("/capture") else 200)
        self.send_header("Content-Length", str(len(body := json.dumps({"id": "pi_1", "status": "succeeded"}).encode())))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = answer

    def log_message(self, format: str, *args: object) -> None:
        pass


def listen() -> ThreadingHTTPServer:
    server = ThreadingHTTPServer(("127.0.0.1", 9000), Provider)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


provider, secrets = listen(), scratch()
for name in "api-key", "webhook-secret":
    (secrets / name).write_text("secret")
with Rig("examples/checkout/target/holdfast-checkout.jar", 21000, f"--set=secrets={secrets}") as rig:
    rig.ask("n1", "POST", "/orders/o/payment", {"cents": 500, "card": "visa"}, timeout=3)
    staged(within(30, lambda: Provider.captures > 2), "no capture was refused")
    provider.shutdown()
    provider.server_close()
    time.sleep(3)
    call = staged(within(10, lambda: rig.ask("n1", "GET", "/calls", kind="admin")[1]["calls"]), "the capture is not listed")[0]
    code, said = holdfast("calls", "--end=order/o", "--call=" + call["id"], *rig.admin())
    staged(code == 0, said)
    time.sleep(12)
    captures, provider = Provider.captures, listen()
    is_paid = within(30, lambda: rig.get("/orders/o")["state"] == "PAID")
    broken = [f"OPEN: the order is {rig.get('/orders/o')}"] * (not is_paid) + ["SENT: the capture was sent again"] * (Provider.captures > captures)
verdict(broken)
