#!/usr/bin/env python3
"""Has buyers click, release and reload on Larkfield's page through faults, and then compares each page with the show's own record.

Run it in a network of its own, since it adds rules to nftables.
"""
import argparse
import collections
import json
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "open/slow"))
from check import hurt  # noqa: E402
from staging.rig import staged, verdict  # noqa: E402
from staging.web import Browser, certificate, larkfield, proxy  # noqa: E402

BUY = "if (document.querySelector('#finder')?.onsubmit) { document.querySelector('#seat').value = '%s'; document.querySelector('#buy').click(); }"
RELEASE = "[...document.querySelectorAll('#orders button')].findLast((it) => !it.hidden)?.click()"
LOOK = """({ ...JSON.parse(sessionStorage.getItem('/shows/s')),
  ...Object.fromEntries(['connection', 'version', 'free', 'held', 'sold'].map((it) => [it, document.getElementById(it).textContent])) })"""


def decide() -> str:
    time.sleep(random.choice([0, 0, 0, 0.5, 2.5]))
    return random.choice(["approved", "approved", "declined"])


def shop(page: Browser, dice: random.Random, is_over: threading.Event) -> None:
    while not is_over.wait(dice.uniform(0.05, 0.6)):
        seat = f"{dice.randint(1, 20)}{dice.choice('ABCDEFGHJKLMNPQRSTUV')}"
        act = dice.choices([BUY % seat, RELEASE, "void setTimeout(() => location.reload(), 5)"], [10, 4, 1])[0]
        # A reload that finds no node leaves an error page, on which the buyer tries again.
        if page.run("!!document.querySelector('#finder')?.onsubmit"):
            page.run(act)
        elif page.run("document.readyState") == "complete" and dice.random() < 0.1:
            page.do("Page.reload")


def judge(shown: Any, holds: list[Any], summary: Any) -> list[str]:
    own = {it["hold"]: it for it in holds if it["buyer"] == shown["buyer"]}
    listed = {it.get("hold") for it in shown["all"]}
    broken = [f"not shown: {it}" for it in own.values() if it["state"] in ("held", "paid") and it["hold"] not in listed]
    broken += [f"wrong order: {it}" for it in shown["all"] if it["state"] != own.get(it.get("hold"), {"state": "taken"})["state"]]
    figures = {name: int(shown[name].replace(",", "")) for name in ("version", "free", "held", "sold")}
    is_right = shown["connection"] == "Live" and figures.items() <= summary.items()
    return broken + ([] if is_right else [f"wrong map: {shown['connection']} at {figures}, and not {summary}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=180)
    options = parser.parse_args()
    dice, front, is_over = random.Random(options.seed), certificate("localhost"), threading.Event()
    with larkfield(24000, decide, "--tls") as rig:
        origins = [proxy("nginx", rig, 24100, front), proxy("haproxy", rig, 24101, front)] * 2
        pages = [Browser() for _ in origins]
        for page, origin in zip(pages, origins):
            page.open(origin + "/?show=s")
        buyers = [threading.Thread(target=shop, args=(it, random.Random(dice.random()), is_over), daemon=True) for it in pages]
        for buyer in buyers:
            buyer.start()
        end = time.monotonic() + options.seconds
        while time.monotonic() < end:
            time.sleep(dice.uniform(1, 6))
            print(time.strftime("%T"), hurt(rig, dice, []), dict(rig.log))
        staged(all(it.is_alive() for it in buyers), "a buyer's script has failed")
        is_over.set()
        staged(rig.whole(), "the cluster did not come back")
        time.sleep(10)
        for page, origin in zip(pages, origins):
            if not page.run("!!document.querySelector('#finder')?.onsubmit"):
                print("a page had not loaded, and is opened again")
                page.open(origin + "/?show=s")
        time.sleep(20)
        holds, summary = rig.get("/shows/s/holds?limit=10000")["holds"], rig.get("/shows/s")
        print(json.dumps(collections.Counter(it["state"] for it in holds)), summary)
        verdict([it for page in pages for it in judge(page.run(LOOK), holds, summary)])


if __name__ == "__main__":
    main()
