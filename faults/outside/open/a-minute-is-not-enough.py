#!/usr/bin/env python3
"""A cluster must be at full strength within a minute of a node's restart, even on a badly overloaded machine.

It overloads one core, and not the machine: the whole cluster shares that core with busy loops. See journal/bugs/slow-start-and-moving-shards.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

BUSY_LOOPS = 24
CORE = {max(os.sched_getaffinity(0))}


def is_whole(node):
    try:
        with urllib.request.urlopen(node["admin"] + "/cluster", timeout=3) as reply:
            return json.load(reply)["underReplicatedShards"] == 0
    except (OSError, ValueError):
        return False


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.5)
    return False


def require(condition, otherwise):
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


def confine(pid):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), CORE)


def start_confined(command, processes):
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=lambda: os.sched_setaffinity(0, CORE)
    )
    processes.callback(process.wait)
    processes.callback(process.kill)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as processes:
    cluster = subprocess.Popen(
        ["./holdfast", "cluster", "--dir", name + "/cluster", "--base-port", "26220", "--nodes", "3", "--heap", "256m"],
        stdout=subprocess.DEVNULL,
    )
    processes.callback(cluster.wait)
    processes.callback(cluster.terminate)
    description = Path(name, "cluster/cluster.json")
    require(
        within(120, lambda: description.exists() or cluster.poll() is not None) and description.exists(),
        "the cluster did not start",
    )
    victim, *others = json.loads(description.read_text())["nodes"]
    require(within(40, lambda: is_whole(others[0])), "the cluster was never at full strength")
    os.kill(victim["pid"], signal.SIGKILL)
    require(within(20, lambda: not is_whole(others[0])), "the node's death did not show")

    for node in others:
        confine(node["pid"])
    for _ in range(BUSY_LOOPS):
        start_confined(["sh", "-c", f"while kill -0 {os.getpid()}; do :; done"], processes)
    start_confined(victim["command"], processes)
    began = time.monotonic()
    whole = within(60, lambda: is_whole(others[0]))
    waited = time.monotonic() - began

print(f"after {waited:.0f} s the cluster was {'at' if whole else 'still short of'} full strength")
sys.exit(0 if whole else 1)
