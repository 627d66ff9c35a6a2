#!/usr/bin/env python3
"""Runs a sale with the nodes' spans on, and says where its slow requests waited. Needs numpy.

    bench/tails.py FOLDER [--duration 20s ...] [-- CLUSTER-OPTION ...]

AUDIT=1 awaits the audit, PERF=1 samples the hot thread, and AGAIN=1 only reads the folder again.
"""
import glob, os, pickle, re, shutil, signal, subprocess, sys, threading, time
from collections import Counter, defaultdict
import numpy as np

D = sys.argv[1]
ENV = os.environ.get
CORES = sorted(os.sched_getaffinity(0))
FRONT, CORNER = CORES[:len(CORES) - len(CORES) * 3 // 8], CORES[len(CORES) - len(CORES) * 3 // 8:]
JCMD = glob.glob("/usr/lib/jvm/*25*/bin/jcmd")[0]


def read(path):
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ""


def nodes():
    return [int(os.path.basename(f)[:-4]) for f in sorted(glob.glob(D + "/*.jvm"))]


def sample(stop, samples, names):
    files, pinned = {}, 0
    for turn in range(10**9):
        if turn % 5 == 0 or ENV("PIN"):
            for pid in nodes():
                for task in glob.glob(f"/proc/{pid}/task/*"):
                    key = pid, int(os.path.basename(task))
                    if key not in names:
                        names[key] = re.sub(r"[-#]?\d+(?! )", "", read(task + "/comm").strip())
                        try:
                            files[key] = os.open(task + "/schedstat", os.O_RDONLY)
                            if ENV("PIN") and names[key] == "loop":
                                os.sched_setaffinity(key[1], {FRONT[-1 - nodes().index(pid)]})
                            elif ENV("PIN") and (cores := os.sched_getaffinity(key[1])) != set(CORNER) and key[1] != pid:
                                os.sched_setaffinity(key[1], CORNER if names[key][0] in "CZ" else FRONT[:-6])
                        except OSError:
                            pass
        threads = {}
        for key, fd in files.items():
            try:
                threads[key] = os.pread(fd, 99, 0)
            except OSError:
                pass
        if ENV("PIN") and samples:
            for key, now in threads.items():
                if names[key] == "turn" and not pinned and int(now.split()[0]) - int(samples[-1][1].get(key, now).split()[0]) > 0.75 * (time.monotonic_ns() - samples[-1][0]):
                    os.sched_setaffinity(pinned := key[1], {FRONT[-6]})
        disk = [l.split() for l in read("/proc/diskstats").splitlines() if " vda " in l]
        samples.append((time.monotonic_ns(), threads, read("/proc/stat").split("\n")[0].split(), disk[:1],
                        [int(l.split()[4]) + int(l.split()[5]) for l in read("/proc/stat").splitlines()[1:] if l[:3] == "cpu"]))
        if stop.wait(0.1):
            return


def run():
    shutil.rmtree(D, ignore_errors=True)
    os.makedirs(D)
    flags = sys.argv[2:] + ([] if "--" in sys.argv else ["--"])
    flags += ["--jvm-option=-Xlog:async", "--jvm-option=-Xlog:gc,gc+phases,safepoint,deoptimization=debug,"
              f"jit+compilation=debug,class+load:file={D}/%p.jvm:timenanos,tid,tags:filecount=0"]
    bench = subprocess.Popen(["./holdfast", "bench", "sale", "--out", D + "/out"] + flags, text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=dict(os.environ, HOLDFAST_SPANS=D))
    stop, samples, names, lines, perf = threading.Event(), [], {}, [], None
    sampler = threading.Thread(target=sample, args=(stop, samples, names), daemon=True)
    for line in bench.stdout:
        lines.append(line)
        if line.startswith("Making "):
            sampler.start()
            if ENV("SCHED"):
                ours = lambda *fields: " || ".join(f'{f} ~ "{n}-*"' for f in fields for n in ("loop", "turn"))
                perf = subprocess.Popen(["perf", "record", "-q", "-k", "mono", "-C", ",".join(map(str, os.sched_getaffinity(0))), "-o", D + "/sched", "-e", "sched:sched_switch",
                                         "--filter", ours("prev_comm", "next_comm"), "-e", "sched:sched_waking", "--filter", ours("comm")],
                                        stderr=subprocess.DEVNULL)
            if ENV("PERF"):
                perf = subprocess.Popen(["perf", "record", "-q", "-k", "mono", "-F", "499", "-g", "-o", D + "/perf", "-C",
                                         ",".join(map(str, os.sched_getaffinity(0)))], stderr=subprocess.DEVNULL)
        if line.split()[:1] == [flags[flags.index("--duration") + 1]]:
            stop.set()
            sampler.join()
            if perf:
                perf.send_signal(signal.SIGINT)
                dumps = [subprocess.Popen([JCMD, str(p), "Compiler.perfmap"], stdout=subprocess.DEVNULL) for p in nodes() if ENV("PERF")]
                for process in dumps + [perf]:
                    process.wait()
            if not ENV("AUDIT"):
                bench.terminate()
    bench.wait()
    open(D + "/output", "w").writelines(lines)
    pickle.dump((samples, names), open(D + "/samples", "wb"))


if not ENV("AGAIN"):
    run()
samples, names = pickle.load(open(D + "/samples", "rb"))
output = read(D + "/output")
if "s  hot " not in output:
    sys.exit(output[-1500:])
spans = {}
for f in glob.glob(D + "/*.spans"):
    a = np.fromfile(f, dtype=np.int64).reshape(-1, 4)
    spans[int(os.path.basename(f)[:-6])] = a[a[:, 0] > 0]
buyers = max(spans.values(), key=lambda a: (a[:, 0] == 10).sum())
buyers = buyers[np.flatnonzero(buyers[:, 0] == 9)[-1]:]
T0 = buyers[0, 1]
hot, others, unsent = (buyers[buyers[:, 0] == k][:, 1:3] / 1e3 for k in (10, 11, 20))
END = int(round(hot[:, 0].max(), -3))
wait = hot[:, 1] - hot[:, 0]
length = lambda a: a[:, 1] - a[:, 0]
pct = lambda a, p=99: np.percentile(a, p) if len(a) else 0
within = lambda a, lo, hi: a[(a[:, 0] >= lo) & (a[:, 0] < hi)]


def of(pid, kind, commonest=False):
    a = spans[pid]
    a = a[(a[:, 0] == kind) & (a[:, 2] > T0) & (a[:, 1] < T0 + END * 10**6)]
    value = Counter(a[:, 3].tolist()).most_common(1)[0][0] if commonest and len(a) else None
    return ((a[a[:, 3] == value] if commonest else a)[:, 1:3] - T0) / 1e6, value


def cover(intervals, least=0):
    """For each tenth of a millisecond, whether it is within an interval of at least that length."""
    steps = np.zeros(END * 10 + 2)
    a = np.array(intervals).reshape(-1, 2)
    a = np.clip((a[length(a) >= least] * 10).astype(int), 0, END * 10)
    np.add.at(steps, a[:, 0], 1)
    np.add.at(steps, a[:, 1], -1)
    return np.cumsum(steps) > 0


owner = max(nodes(), key=lambda p: length(of(p, 3)[0]).sum())
runs, hot_tid = of(owner, 3, True)
queued, mailbox = of(owner, 4, True)
a = spans[owner]
long_turns = (a[(a[:, 0] == 5) & (a[:, 3] == mailbox) & (a[:, 2] > T0)][:, 1:3] - T0) / 1e6
phases, traps, compiled, pauses, stalls = defaultdict(list), [], [], [], 0
for line in read(f"{D}/{owner}.jvm").splitlines():
    m = re.match(r"\[(\d+)ns\]\[(\d+) *\]\[([^ \]]+) *\] *(.*)", line)
    if not m or (at := (int(m[1]) - T0) / 1e6) < 0 or at > END:
        continue
    if g := re.search(r"([yYO]): Concurrent (Mark|Relocate|Remap Roots) ([\d.]+)ms", m[4]):
        phases[g[1].upper() + g[2][:3]].append((at - float(g[3]), at))
    elif g := re.search(r"Total: (\d+) ns", m[4]):
        pauses.append((at - int(g[1]) / 1e6, at))
    elif m[3] == "deoptimization":
        traps.append((at, int(m[2])))
    elif m[3] == "jit,compilation" and re.search(r" 4  ", m[4]) and "made not" not in m[4]:
        compiled.append(at)
    stalls += "Allocation Stall (" in m[4]
syncs = {p: of(p, 2)[0] for p in nodes()}
all_syncs = np.concatenate(list(syncs.values()))
bursts = {p: of(p, 1)[0] for p in nodes()}
other_bursts = np.concatenate([b for p, b in bursts.items() if p != owner])
busy = cover(runs)
states = {"ymark": cover(phases["YMar"]), "yreloc": cover(phases["YRel"]),
          "old": cover(phases["OMar"] + phases["ORel"] + phases["ORem"])}
states["old"] &= ~states["ymark"] & ~states["yreloc"]
states["calm"] = ~(states["ymark"] | states["yreloc"] | states["old"])
causes = {"mailbox": cover(queued, 4), "disk": sum(cover(s, 2.5).astype(int) for s in syncs.values()) >= 2,
          "loop": cover(bursts[owner], 2), "otherloop": cover(other_bursts, 3), "client": cover(unsent)}


def blame(requests):
    at = np.clip((requests * 10).astype(int), 0, END * 10)
    shares = np.array([np.full(len(at), 25)] + [(c := np.cumsum(v))[at[:, 1]] - c[at[:, 0]] for v in causes.values()])
    return Counter((["none"] + list(causes))[i] for i in shares.argmax(axis=0))


def usage(lo, hi):
    first, last = (min(samples, key=lambda s: abs((s[0] - T0) / 1e6 - t)) for t in (lo, hi))
    nanos = max(1, last[0] - first[0])
    ran, waited, own = Counter(), Counter(), Counter()
    for key, now in last[1].items():
        now, then = now.split(), first[1].get(key, now if hi - lo < 1000 else b"0 0").split()
        name = "hot" if key[1] == hot_tid else names[key].replace("ZWorker", "Z").split()[0][:9]
        ran[name] += (int(now[0]) - int(then[0])) / nanos
        if key[0] == owner:
            own[name] += (int(now[0]) - int(then[0])) / nanos
            waited[name] += (int(now[1]) - int(then[1])) / nanos
    disk = [sum(int(b[i]) - int(a[i]) for a, b in zip(first[3], last[3])) * 512e3 / nanos for i in (5, 9, 16)]
    return ran, own, waited, (int(last[2][8]) - int(first[2][8])) * 1e7 / nanos, disk


HEAD = "at hot oth|box turn busy|loop oloop sync sp|gc trap c2|rq:hot,loop steal MB/s:r,w,trim"


def window(lo, hi):
    top = lambda a: max(length(within(np.array(a).reshape(-1, 2), lo, hi)), default=0)
    ran, own, waited, steal, disk = usage(lo, hi)
    gc = "".join(n[:2] for n, s in states.items() if n != "calm" and s[lo * 10:hi * 10].any()) or "-"
    return (f"{lo / 1e3:.1f} {pct(length(within(hot, lo, hi))):.0f} {pct(length(within(others, lo, hi))):.0f}|"
            f"{top(queued):.0f} {top(long_turns):.0f} {busy[lo * 10:hi * 10].mean() * 100:.0f}%|"
            f"{top(bursts[owner]):.0f} {top(other_bursts):.0f} {top(all_syncs):.0f} {top(pauses):.0f}|"
            f"{gc} {sum(lo <= t < hi for t, _ in traps)} {own['C2']:.1f}|"
            f"{waited['hot'] * 100:.0f},{waited['loop'] * 100:.0f} {steal:.1f} " + ",".join(f"{d:.0f}" for d in disk))


if ENV("WINDOWS"):
    print(HEAD)
    for lo in range(0, END, 200):
        print(window(lo, lo + 200))
ran, own, waited, steal, disk = usage(0, END)
late = within(hot, 2000, END)
print(f"p50 {pct(wait, 50):.1f} p99 {pct(wait):.1f} after2s {pct(length(late)):.1f} oth {pct(length(others)):.1f} cores {sum(ran.values()):.1f}"
      f" steal {steal:.2f} sync {pct(length(all_syncs), 50):.2f}/{pct(length(all_syncs)):.1f} allocstalls {stalls}", *re.findall(r"Rehearsed \d+", read(D + "/out/logs/n1.log")))
print(" ".join(f"{n} {c:.1f}" for n, c in ran.most_common(11)), f"ownloop {own['loop']:.2f}")
print("p99/s", *(f"{pct(length(within(hot, s, s + 1000))):.0f}" for s in range(0, END, 1000)))
slow = late[length(late) > 10]
print(f"slow%: first2s {(length(within(hot, 0, 2000)) > 10).mean() * 100:.0f}, later",
      *(f"{c} {n / len(late) * 100:.2f}" for c, n in blame(slow).most_common()))
at = np.clip((late[:, 0] * 10).astype(int), 0, END * 10)
print("time/busy/slow%:", *(f"{n} {s[at].mean() * 100:.0f}/{busy[20000:][s[20000:]].mean() * 100:.0f}/{(length(late)[s[at]] > 10).mean() * 100:.1f}"
                            for n, s in states.items() if s[at].any()), f"cycles {len(phases['YMar'])}")
print(f"traps {sum(t < 2000 for t, _ in traps)}+{sum(t >= 2000 for t, _ in traps)} c2 {sum(t < 2000 for t in compiled)}+{sum(t >= 2000 for t in compiled)}",
      f"turns>.5ms {length(long_turns).sum() / END * 100:.1f}% bursts>2ms {causes['loop'].mean() * 100:.1f}%")
phase = (T0 + np.arange(len(busy)) * 10**5) % (45 * 10**8) / 1e9
for i, name in enumerate(("free", "hot pinned", "both") if ENV("TURNS") else ()):
    s = (phase > 1.5 * i + 0.25) & (phase < 1.5 * i + 1.5) & (np.arange(len(busy)) > 40000)
    w = length(late)[s[at]]
    print(f"{name}: busy {busy[s].mean() * 100:.0f} p50/90/99 {pct(w, 50):.2f} {pct(w, 90):.1f} {pct(w):.1f}")
a, b = samples[-40], samples[-10]
print("cores' load", "".join(str(max(0, min(9, int(10 - (y - x) * 1e8 / (b[0] - a[0]))))) for x, y in zip(a[4], b[4])))
worst = sorted(range(2000, END, 200), key=lambda lo: -pct(length(within(hot, lo, lo + 200))))[:5]
for lo in [0, 400, 800] + sorted(worst):
    print(window(lo, lo + 200))
loop_tid = max((k for k in samples[-1][1] if k[0] == owner and names[k].startswith("loop")),
               key=lambda k: int(samples[-1][1][k].split()[0]))[1]
script = lambda file, *more: subprocess.run(["perf", "script", "-i", f"{D}/{file}", *more], capture_output=True, text=True).stdout
if os.path.exists(D + "/sched"):
    since, lost = {}, defaultdict(Counter)
    who = {str(hot_tid): "hot", str(loop_tid): "loop"}
    for line in script("sched", "-F", "time,trace").splitlines():
        if str(hot_tid) not in line and str(loop_tid) not in line:
            continue
        t = float(line.split(":")[0]) * 1e3 - T0 / 1e6
        if not 0 < t < END:
            continue
        if m := re.search(r"prev_comm=(.*) prev_pid=(\d+).*prev_state=(\w).*next_pid=(\d+)", line):
            if m[4] in who and m[4] in since:
                ms = t - since.pop(m[4])
                lost[who[m[4]] + (" <2s" if t < 2000 else "")][re.sub(r"[-#/\d ]", "", m[1])[:7] if ms > 0.5 else "short"] += ms
            if m[2] in who and m[3] == "R":
                since[m[2]] = t
            else:
                since.pop(m[2], None)
        elif m := re.search(r" pid=(\d+)", line):
            since[m[1]] = t
    for name, c in sorted(lost.items()):
        print(name, "ms behind:", *(f"{w} {n:.0f}" for w, n in c.most_common(7)))
if os.path.exists(D + "/perf"):
    for tid, name, long in (hot_tid, "turns", cover(long_turns, 1.5)), (loop_tid, "bursts", causes["loop"]):
        frames, count = [Counter(), Counter()], [0, 0]
        for stack in script("perf", "--tid", str(tid), "-F", "time,ip,sym").split("\n\n"):
            if stack.strip() and 0 <= (t := int((float(stack.split(":")[0]) * 1e9 - T0) / 1e5)) < END * 10:
                count[int(long[t])] += 1
                frames[int(long[t])].update({".".join(l.split("(")[0].split()[-1].split(".")[-2:])[:50] for l in stack.strip().splitlines()[1:]})
        excess = Counter({f: n / count[1] - frames[0][f] / count[0] for f, n in frames[1].items()})
        print(f"long {name} ({count[1]} samples):", *(f"{f} {x * 100:.0f}" for f, x in excess.most_common(int(ENV("PERF", 12)))))
if ENV("AUDIT"):
    print(output.strip().splitlines()[-1][:330])
