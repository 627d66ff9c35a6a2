"""The provider tells the charges of many shows to come back in two minutes (429 with Retry-After). Another show's charge then gets one plain 503.
The provider is well, so that charge must be repeated and its hold paid. And a node whose calls only wait should be idle.

Larkfield's contract: "Any other answer, or none, is tried again, with back-off, until a 200 comes." Calls: a Retry-After lengthens "that call's back-off".
The control approves the many charges at once.
"""

import collections
import json
import os
import time
from pathlib import Path

from staging.kiosk import CONTROL, Bank
from staging.rig import Rig, staged, verdict, within
from staging.tickets import Venue, larkfield

# SHOWS=3 or SHOWS=200 shows only the busy loop, which is printed and not judged.
SHOWS, HOLD_SECONDS, came = int(os.environ.get("SHOWS", 400)), 20, collections.defaultdict(list)


def rule(path, body):
    buyer = json.loads(body).get("buyer", "refund")
    came[buyer].append(time.monotonic())
    if buyer == "limited" and not CONTROL:
        return 429, {"Retry-After": 120}, b""
    if buyer.startswith("unlucky") and len(came[buyer]) == 1:
        return 503, {}, b""
    return 200, {}, b'{"status":"%s"}' % (b"approved" if path == "charges" else b"refunded")


def cores(rig):
    def used():
        return sum(sum(map(int, Path(f"/proc/{n['pid']}/stat").read_text().rsplit(") ", 1)[1].split()[11:13])) for n in rig.nodes.values())

    time.sleep(8)
    before = used()
    time.sleep(4)
    return (used() - before) / 4 / os.sysconf("SC_CLK_TCK")


bank = Bank(rule)
with Rig(larkfield(), 28900, "--shards", 1, "--set", "payments=http://127.0.0.1:28999") as rig:
    staged(rig.whole(), "the cluster is not whole")

    def hold(show, buyer, seconds):
        Venue.open(rig, show, 9, seconds)
        return Venue.hold(rig, show, buyer, 1)

    hold("warm", "lucky", 600)
    print(f"with no call waiting, the nodes use {cores(rig):.2f} cores")
    for i in range(SHOWS):
        hold(f"s{i}", "limited", 600)
        hold(f"w{i}", "lucky", 600) if i % 10 == 0 else 0
    staged(within(20, lambda: len(came["limited"]) >= SHOWS), "the charges did not come")
    holds = {f"unlucky{i}": hold(f"unlucky{i}", f"unlucky{i}", HOLD_SECONDS) for i in range(10)}
    print(f"with {SHOWS} waiting, {cores(rig):.2f}")
    time.sleep(HOLD_SECONDS - 9)
    states = {show: Venue.state(rig, show, hold) for show, hold in holds.items()}
    print(
        "repeated after",
        [round(came[show][1] - came[show][0], 1) if len(came[show]) > 1 else None for show in holds],
        "s:",
        dict(collections.Counter(states.values())),
    )
verdict(
    [
        f"NOT REPEATED: {show} got one 503, was not tried again for {([*came[show], time.monotonic()][1] - came[show][0]):.0f} s, and its hold is {state}"
        for show, state in states.items()
        if [*came[show], time.monotonic()][1] - came[show][0] > 15
    ]
)
