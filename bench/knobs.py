#!/usr/bin/env python3
"""For one experiment: variants take turns by the wall clock, and each one's costs are counted.

    knobs.py run FILE START SLICE ROUNDS 'T=500 T=1000,fix=1' PID... > host.json
    knobs.py sum WRITES BENCH_OUTPUT_WITH_TIMES host.json...
"""
import ctypes, struct, os, json, random, re, statistics, sys, time
from collections import Counter, defaultdict
from pathlib import Path
import costs

def schedule(pids, variant):
    """N=5 makes the collector and the compilers nice. B=1 has no thread cut in. Z is the slice in µs. A=1 keeps requests' threads on one core."""
    wanted = dict(pair.split("=") for pair in variant.split(","))
    for pid in pids:
        cores = sorted(os.sched_getaffinity(pid))
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, tid = (task / "comm").read_text(), int(task.name)
                if re.match("ZWorker|C[12] ", name):
                    os.setpriority(os.PRIO_PROCESS, tid, int(wanted.get("N", 0)))
                elif re.match("loop|turn|log$|calls", name):
                    ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, 3 if "B" in wanted else 0, 0, 0, 0, 1000 * int(wanted.get("Z", 200)), 0, 0), 0)
                    os.sched_setaffinity(tid, cores[-1:] if "A" in wanted else cores)
            except OSError:
                pass

def sample(pids):
    """Without ss, which takes a busy host so long that it falls behind the schedule. DEVICE is the network's."""
    counts = Counter()
    for thread in costs.threads_of(Path(f"/proc/{pids[0]}")).values():
        counts[f"cpu {thread.kind}"] += thread.ran
        counts[f"switches {thread.kind}"] += thread.wakeups
    counts["packets"] = int(Path("/sys/class/net", os.environ["DEVICE"], "statistics/tx_packets").read_text())
    seconds = [int(ticks) / 100 for ticks in open("/proc/stat").readline().split()[1:]]
    counts.update(machine=sum(seconds[:3]) + sum(seconds[5:7]), steal=seconds[7], time=time.monotonic())
    return counts

if sys.argv[1] == "run":
    file, start, length, rounds, variants, *pids = sys.argv[2:]
    at, length, pids, draw, out = float(start), float(length), [int(p) for p in pids], random.Random(1), []
    for _ in range(int(rounds)):
        for variant in draw.sample(variants.split(), len(variants.split())):
            time.sleep(max(0, at - time.time()))
            Path(file).write_text(variant)
            schedule(pids, variant)
            time.sleep(0.3)
            first = sample(pids)
            time.sleep(max(0, at + length - 0.1 - time.time()))
            out.append([variant, at, time.time(), costs.per_second(first, sample(pids))])
            at += length
    print(json.dumps(out))
else:
    writes, log, *files = sys.argv[2:]
    hosts = [json.loads(Path(f).read_text()) for f in files]
    number = r" +([\d.,]+)"
    lines = [[float(x.replace(",", "")) for x in m.groups()] for line in Path(log).read_text().splitlines()
             if (m := re.match(rf"(\S+) .*others.*?p50{number} p99{number}.*gate{number}", line))]
    sums, waits, turns = defaultdict(Counter), defaultdict(list), Counter()
    for i, (variant, begin, end, _) in enumerate(hosts[0]):
        turns[variant] += 1
        for host in hosts:
            sums[variant].update(host[i][3])
        waits[variant] += [l for l in lines if begin + 1.7 < l[0] < end + 0.3]
    print("variant                                node loop turn  log call store   gc  else steal  pkts  sw syncsw p50  p99 gate")
    for variant, s in sorted(sums.items()):
        e = {k: v / turns[variant] / float(writes) for k, v in s.items()}
        us = lambda p: 1e6 * sum(v for k, v in e.items() if re.match(p, k))
        w = [statistics.median(l[i] for l in waits[variant]) if waits[variant] else 0 for i in (1, 2, 3)]
        print(f"{variant:38} {us('cpu (?!C[12] )'):4.0f} {us('cpu loop'):4.0f} {us('cpu turn'):4.0f} {us('cpu log'):4.0f} {us('cpu calls'):4.0f} {us('cpu store$'):5.0f} {us('cpu Z'):4.0f}"
              f" {us('machine') - us('cpu '):5.0f} {us('steal'):5.0f} {e['packets']:5.2f} {us('switches') / 1e6:4.1f} {us('switches log') / 1e6:4.1f} {w[0]:5.1f} {w[1]:4.1f} {w[2]:4.1f}")
