#!/usr/bin/env python3
"""After a restore and a reload, Larkfield's page must not tell a buyer that a seat is theirs which the show has sold to another.

--control takes the backup after the purchase. See journal/bugs/the-page-keeps-a-seat-that-a-restore-lost.md.
"""
import http.server
import sys
import threading

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within
from staging.web import Browser

PAID = "Paid. It’s yours."


class Approver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        answer = b'{"status":"approved"}'
        self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(answer), answer))


def says(page: Browser, selector: str, text: str) -> bool:
    return text in page.run(f"document.querySelector('{selector}').textContent")


def back_up(rig: Rig) -> str:
    code, said = holdfast("backup", folder := str(scratch() / "backup"), *rig.admin())
    staged(code == 0, said)
    return folder


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 24699), Approver).serve_forever, daemon=True).start()
with Rig("examples/larkfield/target/holdfast-larkfield.jar", 24600, "--payments", "http://127.0.0.1:24699") as rig:
    staged(within(30, lambda: rig.ask("n1", "PUT", "/shows/s", {"seats": 100})[0] in (200, 201)), "no show")
    before, page = back_up(rig), Browser()
    page.open(rig.urls()[0] + "/?show=s")
    staged(within(20, lambda: says(page, "#connection", "Live")), "the page is not live")
    page.run("document.querySelector('#seat').value = '1A'; document.querySelector('#buy').click()")
    staged(within(20, lambda: says(page, "#orders", PAID)), "the seat was not bought")
    backup = back_up(rig) if "--control" in sys.argv else before
    rig.renew(backup, "restored")
    code, said = holdfast("restore", backup, *rig.admin())
    staged(code == 0 and rig.whole(), said)
    print("another buyer gets", rig.ask("n1", "POST", "/shows/s/holds", {"buyer": "another", "seats": [0]}))
    staged(within(20, lambda: rig.get("/shows/s/seats/0")["state"] == "sold"), "the seat is not sold")
    buyer = rig.get("/shows/s/holds/" + rig.get("/shows/s/seats/0")["hold"])["buyer"]
    page.open(rig.urls()[0] + "/?show=s")
    staged(within(20, lambda: says(page, "#connection", "Live")), "the page is not live after its reload")
    claims = not within(15, lambda: not says(page, "#orders", PAID))
    print(f"1A is sold to {buyer}, and the page says:", " ".join(page.run("document.querySelector('#orders').textContent").split()))
    verdict([] if claims == (buyer != "another") else ["the page is wrong about whose seat it is"])
