#!/usr/bin/env python3
"""Gives a cluster random deploys, rollbacks, restarts on other jars, empty disks and rebuilds, while tills are written.

    nodes-run-the-jar-that-the-manual-says.py [SEED [STEPS]]

After each step, every node must run the jar that a model of docs/upgrading.md has for it, and no till may have lost a write.
"""
import itertools
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from staging.lib import alive, scratch
from staging.rig import holdfast, staged, verdict, within
from staging.shops import THROW, Shops, shop

SEED, STEPS = (int(it) for it in (sys.argv[1:] + ["1", "30"][len(sys.argv) - 1:]))
JARS = {name: shop(name) for name in "abcd"} | {"bad": shop("bad", ADD=THROW), "refused": shop("refused", DEFINE='app.type("more", Till::new);')}
dice, is_over, broken = random.Random(SEED), threading.Event(), []


class Model:
    def __init__(self, rig: Shops) -> None:
        self.rig, self.names, self.coordinator = rig, list(rig.nodes), rig.file["coordinators"][0]
        self.files = dict.fromkeys(self.names, "a")
        self.seen = dict(self.files)  # Each --app as it was at the node's last start, or at the last deploy.
        self.orders: dict[str, str] = {}
        self.jar, self.before, self.rollback_exit = "a", "", 1
        for name in self.names:
            rig.set_flag(name, "--app", shutil.copy(JARS["a"], scratch() / "app.jar"))
            self.bounce(name)
        self.deploy("b")

    def runs(self) -> dict[str, str]:
        return {name: self.orders.get(name, self.jar) for name in self.names}

    def settle(self, jar: str) -> None:
        self.jar, self.orders, self.seen = jar, {}, dict(self.files)

    def expect(self, word: str, code: int) -> None:
        if (got := self.rig.deploy(word)) != code:
            broken.append(f"EXIT: deploy {Path(word).name} exits with {got}, and not {code}")

    def deploy(self, jar: str = "") -> None:
        """From nodes with different jars, the manual does not say which a rollback takes."""
        had = set(self.runs().values())
        jar = jar or dice.choice([it for it in "abcd" if it not in had and it != self.jar] or ["a"])
        self.expect(JARS[jar], 0)
        self.before = had.pop() if len(had) == 1 else "?"
        self.settle(jar)

    def deploy_while_one_is_away(self) -> None:
        self.rig.stop(name := dice.choice(self.names), signal.SIGTERM)
        self.deploy()
        self.start(name)

    def deploy_a_bad_jar(self) -> None:
        had = set(self.runs().values())
        self.expect(JARS["bad"], 1)
        if len(had) == 1:
            self.settle(had.pop())
            self.before, self.rollback_exit = "", 1

    def deploy_a_refused_jar(self) -> None:
        self.expect(JARS["refused"], 1)

    def roll_back(self) -> None:
        if self.orders or not self.before:
            self.expect("--rollback", 1 if self.orders else self.rollback_exit)
        elif self.before != "?":
            self.expect("--rollback", 0)
            self.settle(self.before)
            self.before, self.rollback_exit = "", 0

    def copy(self, name: str, jar: str) -> None:
        shutil.copy(JARS[jar], self.rig.flag(name, "--app"))
        self.files[name] = jar

    def start(self, name: str, is_empty: bool = False) -> None:
        own = self.files[name]
        is_order = own in self.orders.values() or (own != self.seen[name] and not is_empty)
        self.orders.pop(name, None)
        if is_order and own != self.jar:
            self.orders[name] = own
        self.seen[name] = own
        if [own] * len(self.names) == list(self.orders.values()):
            self.jar, self.orders, self.before, self.rollback_exit = own, {}, "", 1
        self.rig.restart(name)

    def bounce(self, name: str) -> None:
        self.rig.stop(name, dice.choice([signal.SIGTERM, signal.SIGKILL]))
        self.start(name)
        staged(self.rig.whole(), name + " does not come back")

    def restart_one_on_another_jar(self) -> None:
        self.copy(name := dice.choice(self.names), dice.choice("abcd"))
        self.bounce(name)

    def restart_all_on_another_jar(self) -> None:
        jar = dice.choice("abcd")
        for name in self.names:
            self.copy(name, jar)
            self.bounce(name)

    def empty_a_disk(self) -> None:
        self.rig.stop(name := dice.choice(self.names))
        self.rig.wipe(name)
        self.start(name, is_empty=True)

    def kill_all(self) -> None:
        for name in self.names:
            self.rig.stop(name)
        for name in self.names:
            self.rig.restart(name)

    def rebuild(self) -> None:
        command = self.coordinator["command"]
        if alive(self.coordinator["pid"]):
            subprocess.run(["kill", "-9", str(self.coordinator["pid"])], check=True)
        time.sleep(1)
        shutil.rmtree(command[command.index("--data") + 1])
        self.rig.extra.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.coordinator["pid"] = self.rig.extra[-1].pid
        self.kill_all()
        code, said = holdfast("rebuild-coordinator", "--coordinator", self.rig.flag("n1", "--coordinator"))
        staged(code == 0, said)

    def found(self) -> dict[str, str]:
        return {it["name"]: it["jar"].split()[-1] for it in self.rig.ask("n1", "GET", "/releases", kind="admin")[1]["nodes"]}


def write_on(rig: Shops) -> None:
    counts = dict.fromkeys(range(24), 0)
    for till in itertools.takewhile(lambda _: not is_over.wait(0.05), itertools.cycle(counts)):
        status, said = rig.ask(random.choice(list(rig.nodes)), "POST", f"/tills/t{till}", timeout=2)
        if status == 200:
            if said["n"] <= counts[till]:
                broken.append(f"LOST: till {till} counts {said['n']} after {counts[till]}")
            counts[till] = said["n"]


with Shops(JARS["a"]) as rig:
    threading.Thread(target=write_on, args=(rig,), daemon=True).start()
    model = Model(rig)
    digests = {holdfast("check-app", JARS[it], *rig.admin())[1].split(".jar ")[1][:8]: it for it in "abcd"}
    steps = [model.deploy, model.deploy_while_one_is_away, model.deploy_a_bad_jar, model.deploy_a_refused_jar, *[model.roll_back] * 3]
    steps += [model.restart_one_on_another_jar, model.restart_all_on_another_jar, model.empty_a_disk, model.kill_all, model.rebuild]
    for step in (dice.choice(steps) for _ in range(STEPS)):
        print(time.strftime("%T"), step.__name__)
        step()
        staged(rig.whole() and len(rig.up()) == 3, "the cluster is not whole")
        time.sleep(1)
        if not within(10, lambda: {name: digests.get(it) for name, it in model.found().items()} == model.runs()):
            broken.append(f"OTHER JAR: the nodes run {model.found()} of {digests}, and not {model.runs()}")
        print("   the nodes run", model.runs(), "and have", model.files)
        if broken:
            break
    is_over.set()
verdict(broken)
