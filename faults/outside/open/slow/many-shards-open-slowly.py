#!/usr/bin/env python3
"""Three nodes must open the most shards allowed within 150 s. It needs about 8 GB.

See journal/bugs/many-shards-open-slowly.md.
"""
import atexit
import json
import subprocess
import urllib.request

from staging.lib import scratch
from staging.rig import holdfast, lab, staged, verdict, within

PORT = 23200
COORDINATOR = f"127.0.0.1:{PORT + 10}"
folder, app = scratch(), lab()


def start(name, *words):
    command = ["./holdfast", *map(str, words), "--data", folder / name, "--run-dir", folder / f"{name}.run"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(process.wait)
    atexit.register(process.kill)
    return process


def is_open():
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{PORT + 1}/cluster", timeout=5) as reply:
            return json.load(reply)["unservedShards"] == 0
    except (OSError, ValueError):
        return False


start("coordinator", "coordinator", "--members", COORDINATOR)
code, said = holdfast("init", "--coordinator", COORDINATOR, "--nodes", 3, "--shards", 65536)
staged(code == 0, said)
flags = ["--coordinator", COORDINATOR, "--app", app, "--rehearsal", "0s"]
nodes = [start(f"n{i}", "node", "--name", f"n{i}", "--port", PORT + 3 * i, *flags) for i in range(3)]
has_opened = within(150, is_open, 3)
staged(all(node.poll() is None for node in nodes), "a node has stopped")
verdict([] if has_opened else ["SHUT: the cluster was not open after 150 s"])
