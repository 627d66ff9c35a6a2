#!/usr/bin/env python3
"""Loads a cluster that has TLS and an authenticator from Chromium and from Java, through faults, and judges what they saw.

Pages reach it directly, through nginx and through HAProxy, both with HTTP/2. Run it in a network of its own, since it adds rules to nftables.
"""
import argparse
import bisect
import collections
import itertools
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "open/slow"))
from staging.lib import scratch  # noqa: E402
from staging.rig import JDK, Rig, holdfast, staged, verdict, within  # noqa: E402
from staging.web import SIGNED_IN, Browser, Firefox, certificate, desks, java_backend, open_desk, proxy  # noqa: E402

Line = dict[str, Any]
DESKS = [f"d{i}" for i in range(5)]


def drop_for(seconds: float, ports: list[int], percent: int = 100) -> None:
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    rules = "".join(f"tcp {end} {port} {chance} drop; " for port in ports for end in ("sport", "dport"))
    subprocess.run(["nft", f"table inet cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
    time.sleep(seconds)
    subprocess.run(["nft", "delete table inet cut"], check=True)


def hurt(rig: Rig, dice: random.Random, jars: list[str]) -> str:
    kind, node = dice.choice(["node", "node", "node", "clients", "peers", "lossy", "deploy" if jars else "node"]), dice.choice(rig.up())
    if kind == "node":
        staged(rig.hurt(dice), "the cluster did not come back")
    elif kind == "deploy":
        jars.reverse()
        kind += f" {holdfast('deploy', jars[0], *rig.admin())[0]}"
    elif kind == "lossy":
        drop_for(8, [rig.port(n) for n in rig.nodes], 15)
    else:
        drop_for(dice.choice([3, 10, 25]), [rig.port(node) + (2 if kind == "peers" else 0)])
    return kind


def ops_of(rig: Rig, desk: str) -> list[int]:
    ops: list[int] = []
    while page := rig.get(f"/desks/{desk}/ops?after={len(ops)}", headers=SIGNED_IN):
        ops += page
    return ops


def judge(desk: str, ops: list[int], lines: list[Line]) -> list[str]:
    sums = list(itertools.accumulate(ops, lambda total, op: (total * 31 + op) % 1_000_000_007, initial=0))
    places = {op: n for n, op in enumerate(ops, 1)}
    broken = [f"twice: {desk} has an op twice"] if len(places) < len(ops) else []
    shown = sorted((it["at"], it["seen"]["n"]) for it in lines if "seen" in it)
    highest = list(itertools.accumulate((n for _, n in shown), max, initial=0))
    last: dict[str, Line] = {}
    for it in lines:
        if "seen" not in it:
            if it["end"] not in ("Refused", "NotRun", "OutcomeUnknown") or (it["is"], it["end"]) == ("read", "Refused"):
                broken.append(f"odd end: {it}")
            elif it["end"] != "OutcomeUnknown" and it["op"] in places:
                broken.append(f"ran all the same: {it}")
            continue
        seen = it["seen"]
        if seen["n"] > len(ops) or sums[seen["n"]] != seen["sum"] or (it["is"] == "write" and places.get(it["op"]) != seen["n"]):
            broken.append(f"never was: {it}")
        if it.get("began") and seen["n"] < highest[bisect.bisect_left(shown, (it["began"] - 2, 0))]:
            broken.append(f"stale: {it}")
        if it["is"] != "view" and (seen["caller"], seen["nonce"]) != (it["user"], str(it["op"])):
            broken.append(f"another's answer: {it}")
        if it["is"] == "view":
            before = last.get(it["watch"], it)
            if it["version"] < before["version"] or seen["n"] < before["seen"]["n"]:
                broken.append(f"went back: {before} {it}")
            last[it["watch"]] = it
    return broken + [f"left behind: at {len(ops)}, {it}" for it in last.values() if it["seen"]["n"] != len(ops)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--java", default=f"{JDK}/java", help="the JVM of two of the three Java clients, such as one of Java 17")
    parser.add_argument("--firefox", help="a Firefox to use in place of Chromium")
    options = parser.parse_args()
    dice, jars, front, folder = random.Random(options.seed), [desks("a"), desks("b")], certificate("localhost"), scratch()
    with Rig(jars[0], 24000, "--tls") as rig:
        for number, desk in enumerate(DESKS):
            open_desk(rig, desk, number)
        origins = [rig.urls()[0], proxy("nginx", rig, 24100, front), proxy("haproxy", rig, 24101, front)]
        pages = [Firefox(options.firefox, 24110 + i) if options.firefox else Browser() for i in range(len(origins))]
        for number, (page, origin) in enumerate(zip(pages, origins), 1):
            page.sign_in(origin, f"user{number}")
            page.load(str(Path(__file__).parent / "page.mjs"))
            page.run(f"begin({number}, {json.dumps(DESKS)}, 4, {10 if number == 1 else 30})")
        (folder / "trusted").write_text(Path(rig.tls, "ca.pem").read_text() + (front / "cert.pem").read_text())
        backends = []
        for number, nodes, java in (4, rig.urls(), options.java), (5, origins[1:2], options.java), (6, origins[2:], f"{JDK}/java"):
            words = [str(number), ",".join(nodes), ",".join(DESKS), "4", "40", "10", str(number - 4)]
            command = java_backend(str(folder / "trusted"), *words, java=java)
            backends.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=open(folder / f"{number}.json", "w"), stderr=open(folder / "log", "a")))
        rig.extra += backends
        lines: list[Line] = []
        end = time.monotonic() + options.seconds
        time.sleep(10)
        while time.monotonic() < end:
            print(time.strftime("%T"), hurt(rig, dice, jars), dict(rig.log), "files", [len(os.listdir(f"/proc/{it.pid}/fd")) for it in backends])
            time.sleep(dice.uniform(1, 6))
            lines += [it for page in pages for it in page.run("takeRecord()")]
        staged(rig.whole(), "the cluster did not come back")
        for backend in backends:
            staged(backend.stdin, "a client has no input").write(b".")
            staged(backend.stdin, "a client has no input").flush()
        for page in pages:
            page.run("finish()")
        staged(within(40, lambda: all('"quiet"' in it.read_text() for it in folder.glob("*.json"))), "a Java client does not finish")
        time.sleep(20)
        lines += [it for page in pages for it in page.run("takeRecord()")]
        lines += [json.loads(text) for file in folder.glob("*.json") for text in file.read_text().splitlines()]
        tally = collections.Counter((it["user"], it["is"], it.get("seen", {}).get("by", it["end"])) for it in lines if "user" in it)
        for user in sorted({key[0] for key in tally}):
            print(user, {f"{kind} {end}": count for (who, kind, end), count in sorted(tally.items()) if who == user})
        watches = {it["watch"] for it in lines if it["is"] == "view"}
        print(len(watches), "watches were shown", sum(it["is"] == "view" for it in lines), "views")
        staged(any(by == "view" for _, _, by in tally), "no read was answered from a view")
        broken = [f"ended: {it}" for it in lines if it["is"] == "ended"] + ([] if len(watches) == 45 else ["unserved: a watch saw nothing"])
        verdict(broken + [it for desk in DESKS for it in judge(desk, ops_of(rig, desk), [line for line in lines if line.get("desk") == desk])])


if __name__ == "__main__":
    main()
