#!/usr/bin/env python3
"""knobs.py SKIP 'a=1;a=2 b=3' COMMAND...: changes the nodes' knobs every three seconds, and compares them."""
import os, random, re, statistics as st, subprocess, sys, time, signal
from collections import defaultdict
from pathlib import Path
import threads as T

skip, settings, command = int(sys.argv[1]), sys.argv[2].split(";"), sys.argv[3:]
BASE = "linger=-1 hlinger=-1 spin=600 gap=0 wait=8 patience=8 away=0 feed=500 full=750 a=0 b=0 c=0 "
file = Path(f"/tmp/knobs-{os.getpid()}")
file.write_text(BASE + settings[0])
LINE = re.compile(r"\s*(\d+)s +hot +([\d,]+)/s p50 +([\d.,]+) p99 +([\d.,]+)|\s*(\d+)s +others? +([\d,]+)/s p50 +([\d.,]+) p99 +([\d.,]+)")
cells, order, now, before, pids = defaultdict(list), [], None, None, []
profile = os.environ.get("PROFILE")  # FROM:TO:PREFIX
def agent(what):
    for i, pid in enumerate(pids):
        subprocess.Popen(["jcmd", str(pid), "JVMTI.agent_load", os.environ["PROFILER"], '"' + what.replace("@", str(i)) + '"'], stdout=subprocess.DEVNULL)
def cpu():
    threads = {}
    for pid in pids:
        threads.update(T.threads_of(Path(f"/proc/{pid}")))
    return T.Sample(time.monotonic(), threads)
with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={**os.environ, "KNOBS": str(file)}) as run:
    for line in run.stdout:
        found = LINE.match(line)
        if not os.environ.get("QUIET"):
            print(line, end="", flush=True)
        if line.startswith("Checking every") and os.environ.get("NOAUDIT"):
            run.send_signal(signal.SIGTERM)
        if not found:
            continue
        second, rate, p50, p99 = (float(x.replace(",", "")) for x in found.groups() if x)
        if not pids:
            for process in sorted(Path("/proc").glob("[0-9]*"), key=lambda p: int(p.name)):
                try:
                    if (process / "comm").read_text() == "java\n" and b"\0node\0" in (process / "cmdline").read_bytes() and T.descends_from(int(process.name), run.pid):
                        pids.append(int(process.name))
                except OSError:
                    pass
        if profile:
            first, last, prefix = profile.split(":")
            if second == int(first):
                file.write_text(BASE + settings[0])
                agent("start,event=cpu,interval=2ms,threads")
            if second == int(last):
                agent(f"stop,collapsed,threads,file={prefix}@.txt")
            if second >= int(first):
                continue
        if second < skip:
            continue
        phase = (second - skip) % 3
        if phase == 1:
            before, waits = cpu(), []
        elif before:
            waits.append((rate, p50, p99, float(re.search(r"gate +([\d.]+)", line)[1]) if re.search(r"gate +([\d.]+)", line) else 0))
        if phase == 0:
            if before:
                after, kinds, busiest = cpu(), defaultdict(float), 0
                for task, t in after.threads.items():
                    cores = (t.ran - (before.threads[task].ran if task in before.threads else 0)) / (after.time - before.time)
                    kinds[t.kind[:5]] += cores
                    busiest = max(busiest, cores if t.kind == "loop" else 0)
                kinds["all"], kinds["top"] = sum(kinds.values()), busiest
                cells[now].append((waits, kinds))
            order = order or random.sample(settings, len(settings))
            now = order.pop()
            file.write_text(BASE + now)
file.unlink()
totals = defaultdict(float)
for each in cells.values():
    for _, kinds in each:
        for kind, cores in kinds.items():
            totals[kind] += cores
shown = sorted(totals, key=lambda kind: -totals[kind])[:int(os.environ.get("KINDS", 13))]
print(f"{'':26} rate p50 p99 worst " + " ".join(shown))
for setting in settings:
    if cells[setting]:
        waits = [w for ws, _ in cells[setting] for w in ws]
        print(f"{setting:26} {st.mean(w[0] for w in waits)/1000:.0f} {st.median(w[1] for w in waits):.2f} {st.median(w[2] for w in waits):.1f} {max(w[2] for w in waits):.0f} gate {st.median(w[3] for w in waits):.1f} | "
              + " ".join(f"{st.mean(k[kind] for _, k in cells[setting]):.2f}" for kind in shown))
