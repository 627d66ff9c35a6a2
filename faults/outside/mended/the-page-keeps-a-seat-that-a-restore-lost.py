#!/usr/bin/env python3
"""After a restore and a reload, Larkfield's page must not tell a buyer that a seat is theirs which the show has sold to another.

--control takes the backup after the purchase. See journal/bugs/the-page-keeps-a-seat-that-a-restore-lost.md.
"""
import sys

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within
from staging.web import Browser, larkfield

PAID = "Paid. It’s yours."


def says(page: Browser, selector: str, text: str) -> bool:
    return text in page.run(f"document.querySelector('{selector}').textContent")


def back_up(rig: Rig) -> str:
    code, said = holdfast("backup", folder := str(scratch() / "backup"), *rig.admin())
    staged(code == 0, said)
    return folder


with larkfield(24600, lambda: "approved") as rig:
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
