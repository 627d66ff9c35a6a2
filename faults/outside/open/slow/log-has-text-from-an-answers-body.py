"""A service answers with a map whose keys are its users' text, and one value has the wrong type. No handler runs or throws.

docs/security.md: "Holdfast logs no header, query, body or setting". With --control the wrong value is in a declared field."""

import glob
import http.server
import json
import threading
import time

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL

KEY, asked = "buyer@example.com\nA LINE OF ITS OWN \x1b[31m", []


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(h):
        asked.append(h.rfile.read(int(h.headers["Content-Length"])))
        body = json.dumps({"total": "none" if CONTROL else 1, "cents": {KEY: 1 if CONTROL else "none"}}).encode()
        h.send_response(200)
        h.send_header("Content-Length", str(len(body)))
        h.end_headers()
        h.wfile.write(body)

    def log_message(*_):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=service.serve_forever, daemon=True).start()
DEFINE = """app.type("till", self -> self.calls("summed", "provider", String.class, Sums.class, (_, _) -> {})).post("/tills/{id}", (calls, _) -> {
    calls.post("/sums", "all"); return Reply.noContent(); });"""
with Rig(
    lab(MORE="record Sums(long total, Map<String, Long> cents) {}", DEFINE=DEFINE),
    27910,
    "--set",
    f"provider=http://127.0.0.1:{service.server_port}",
    heap="256m",
) as rig:
    staged(rig.whole(), "the cluster is not whole")
    staged(rig.ask("n1", "POST", "/tills/a")[0] == 204 and within(30, lambda: len(asked) > 1), "the call was not repeated")
    time.sleep(2)
    lines = [line for log in glob.glob(rig.dir + "/logs/*") for line in open(log).read().split("\n")]
verdict([f"LOGGED: {line!r}" for line in lines if "buyer@example.com" in line or "A LINE OF ITS OWN" in line])
