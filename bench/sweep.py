#!/usr/bin/env python3
"""sweep.py SECONDS ROUNDS 'k=v,k=v ...' BENCH-ARGS: changes Knobs within one run, and reports each setting."""
import collections, ctypes, struct, glob, json, os, random, re, statistics as st, subprocess, sys, tempfile, time
span, rounds, settings, args = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(), sys.argv[4:]
lead = int(os.environ.get('LEAD', 6))
base = dict(http=1, hot=2, inline=0, linger=250, full=750, reno=0, gather=0)
out = tempfile.mkdtemp(); knobs = out + '/knobs'; cores = sorted(os.sched_getaffinity(0))
def nodes():
    for p in glob.glob('/proc/[0-9]*'):
        try:
            if b'\0node\0' in open(p + '/cmdline', 'rb').read() and os.getsid(int(p[6:])) == run.pid: yield p
        except OSError: pass
def threads():
    for n, p in enumerate(pids):
        for t in glob.glob(p + '/task/*'):
            try: yield n, t, re.sub(r'[-#: ]*\d+|-turns', '', open(t + '/comm').read().strip())
            except OSError: pass
def sample():
    s = {}
    for n, t, kind in threads():
        try: s[t] = (n, kind, *map(int, open(t + '/schedstat').read().split()))
        except OSError: pass
    return time.time(), s
def attr(tid, policy, nice, slice_ns):
    ctypes.CDLL(None).syscall(314, tid, struct.pack('IIQiIQQQ', 48, policy, 0, nice, 0, slice_ns, 0, 0), 0)
def apply(setting):
    now = dict(base, **dict(x.split('=') for x in setting.split(',') if '=' in x))
    nice, plain, idle = (int(now.pop(k, 0)) for k in ('nice', 'plain', 'idle'))
    open(knobs + '.new', 'w').write(','.join(f'{k}={v}' for k, v in now.items())); os.rename(knobs + '.new', knobs)
    for n, t, kind in threads():
        tid = int(t.split('/')[-1])
        try:
            urgent = kind in ('loop', 'log', 'turn', 'http')
            mask, was = masks.setdefault(tid, (os.sched_getaffinity(tid), max(0, os.getpriority(os.PRIO_PROCESS, tid))))
            if urgent: attr(tid, 0, nice, 0 if plain & 1 else 200000)
            elif was > 0:
                attr(tid, 5 if idle else 0, 0 if plain & 2 else was, 0); os.sched_setaffinity(tid, cores if plain & 4 else mask)
        except OSError: pass
plan = [s for _ in range(rounds) for s in random.sample(settings, len(settings))]
pids, masks = [], {}; apply(settings[-1])
root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
run = subprocess.Popen([root + '/holdfast', 'bench', args[0], '--out', out, '--duration', f'{lead + span * len(plan) + 1}s', *args[1:]],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=dict(os.environ, KNOBS=knobs), start_new_session=True)
marks, lines, first = [], [], None
for line in run.stdout:
    lines.append(line)
    m = re.match(r'\s*(\d+)\s*s?\s', line)
    if not m or len(marks) > 2 * len(plan) - 1: continue
    second = int(m[1])
    pids = pids or sorted(nodes())
    step, within = divmod(second - lead, span)
    if second >= lead and within == 0:
        if step: marks.append(sample())
        if step < len(plan): apply(plan[step])
    if second >= lead and within == 1: marks.append(sample())
    if second == lead and os.environ.get('HOOK'): subprocess.Popen([os.environ['HOOK'], *[p[6:] for p in pids]])
run.wait(); open(out + '/log', 'w').writelines(lines)
if len(marks) < 2 * len(plan): print(''.join(lines[-25:]), out); sys.exit(1)
seconds = json.load(open(out + '/result.json'))['seconds']
print(out, lines[-1][:150], *re.findall(r'steal \S+', lines[-1]), lines[-1][-20:].strip())
for setting in settings:
    cpu, wait, runs, took, p50, p99 = collections.Counter(), collections.Counter(), collections.Counter(), 0, [], []
    rate = []
    for i in (i for i, s in enumerate(plan) if s == setting):
        (t0, a), (t1, b) = marks[2 * i:2 * i + 2]; took += t1 - t0
        for t, (n, kind, *v) in b.items():
            d = [x - y for x, y in zip(v, a.get(t, (0,) * 5)[2:])]
            for k in (kind, (kind, n)) + (() if 'Compiler' in kind else ('all',)):
                cpu[k] += d[0] / 1e9; wait[k] += d[1] / 1e9; runs[k] += d[2]
        for s in seconds[lead + i * span + 1:lead + (i + 1) * span]:
            w = (s.get('hot') or s['traffic']['hot'])['waitMs']; p50.append(w['p50']); p99.append(w['p99']); rate.append(s['hot']['answeredPerSecond'])
    print(f"{setting.replace('http=1','H').replace('beat=0','nb')} {st.mean(rate) / 1000:.1f}k p50 {st.median(p50):.2f} p99 {st.median(p99):.1f} max {max(p99):.0f} cpu {cpu['all'] / took:.2f}",
        *(f'{k[:3]} {cpu[k] / took:.2f}' for k in ('loop', 'turn', 'http', 'log')),
        f"top {max(cpu['loop', n] for n in range(len(pids))) / took:.2f} wait {wait['loop'] / took:.2f} cs {runs['all'] / took / 1000:.0f}k")
