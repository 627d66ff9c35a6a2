#!/usr/bin/env python3
"""Runs a benchmark while Knobs changes the design every two seconds, and reports each design."""
import re, statistics as st, subprocess, sys, threading, time
from collections import defaultdict
import threads
NAMES = sys.argv[1].split(",")
p = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
cells = defaultdict(lambda: defaultdict(list)); on = threading.Event(); over = threading.Event()
def watch():
    on.wait()
    while True:
        cell = int(time.time() / 2) + 1
        time.sleep(cell * 2 + 0.1 - time.time()); a = threads.sample(p.pid)
        time.sleep(max(0, cell * 2 + 1.8 - time.time())); b = threads.sample(p.pid)
        if over.is_set(): return
        d = [(t.kind, *((x - y) / (b.time - a.time) for x, y in zip(t[1:], a.threads[k][1:]))) for k, t in b.threads.items() if k in a.threads]
        turn = [t for t in d if t[0] == "turn"]; c = cells[cell % len(NAMES)]; hot = max(t[1] for t in turn)
        c["hot"].append(hot); c["cold"].append(sum(t[1] for t in turn) - hot); c["wake"].append(sum(t[3] for t in turn) / 1000)
        c["loop"].append(sum(t[1] for t in d if t[0] == "loop")); c["all"].append(sum(t[1] for t in d if t[0][:2] not in ("C2", "ZW", "ro")))
threading.Thread(target=watch, daemon=True).start()
for line in p.stdout:
    m = re.match(r"\s*(\d+)s +hot.*?p50 +([\d.,]+) p99 +([\d.,]+).*?p50 +([\d.,]+) p99 +([\d.,]+)", line)
    if m and int(m[1]) >= 4:
        on.set(); t = time.time() - 0.55
        for n, v in zip(("p50", "p99", "o50", "o99"), m.groups()[1:]):
            if 0.3 < t % 2 < 1.7: cells[int(t / 2) % len(NAMES)][n].append(float(v.replace(",", "")))
    if line.startswith("Checking"): over.set()
    if line.startswith("sale:"): print(line, end="")
for i, name in enumerate(NAMES):
    print(f"{name:9}", " ".join(f"{k} {st.median(v):.2f}" for k, v in sorted(cells[i].items())), flush=True)
