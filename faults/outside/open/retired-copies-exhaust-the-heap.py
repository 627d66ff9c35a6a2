#!/usr/bin/env python3
"""A jar retires a component. 24 objects then each get one request that removes five 3 MB entries. Each gets 500, and no node should die.
With `control` the second jar retires nothing, and the same turns read and remove the same entries. HEAP (MB) and OBJECTS may be set."""
PORT = 31100
import atexit, collections, glob, http.client, http.server, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
# Run it from the root of a built checkout. Exit 1: the bug shows. 0: it does not. 2: it could not be staged.
sys.stdout.reconfigure(line_buffering=True); JDK = glob.glob("/usr/lib/jvm/*25*/bin")[0]; TMP = tempfile.mkdtemp(); PROCS = []; BASE = int(os.environ.get("BASE_PORT", PORT))
def cleanup():
    for p in PROCS: p.kill(); p.wait()
    shutil.rmtree(TMP, ignore_errors=True); shutil.rmtree(RUN, ignore_errors=True)
RUN = tempfile.mkdtemp(dir="/dev/shm"); atexit.register(cleanup); signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = lambda *e: (traceback.print_exception(*e), cleanup(), os._exit(2))
def staged(ok, why):
    if not ok: print("COULD NOT STAGE:", why); sys.exit(2)
    return ok
def within(seconds, attempt, pause=.2):
    end = time.monotonic() + seconds
    while not (got := attempt()) and time.monotonic() < end: time.sleep(pause)
    return got
def jar(body, **marks):
    for mark, text in marks.items(): body = body.replace(f"/*{mark}*/", text)
    d = tempfile.mkdtemp(dir=TMP); os.makedirs(d + "/o/META-INF/services"); open(d + "/o/META-INF/services/dev.holdfast.api.Application", "w").write("App")
    open(d + "/App.java", "w").write("import dev.holdfast.api.*; import java.net.URI; import java.time.*; import java.util.*;\npublic final class App implements Application {\n" + body + "}")
    r = subprocess.run([JDK + "/javac", "-proc:none", "-cp", "api/target/*:api/target/classes:server/target/lib/*", "-d", d + "/o", d + "/App.java"], capture_output=True, text=True); staged(r.returncode == 0, r.stderr)
    subprocess.run([JDK + "/jar", "cf", d + "/app.jar", "-C", d + "/o", "."], check=True); return d + "/app.jar"
def spawn(name, *words):
    p = subprocess.Popen(["./holdfast", *map(str, words)], stdout=open(f"{TMP}/{name}.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "HOLDFAST_JAVA_OPTS": "-Xmx384m -Xms64m -XX:SoftMaxHeapSize=256m -XX:ActiveProcessorCount=2"})
    PROCS.append(p); return p
def holdfast(*words, timeout=180):
    r = subprocess.run(["./holdfast", *map(str, words)], capture_output=True, text=True, timeout=timeout); return r.returncode, (r.stderr + r.stdout).strip()
class Cluster:
    """A coordinator and nodes, each its own process, started as docs/running.md says."""
    def __init__(s, app, *flags, nodes=3, shards=6):
        s.zk, s.flags, s.p, s.app, s.names = f"127.0.0.1:{BASE + 50}", flags, {}, {}, list(range(1, nodes + 1)); s.coordinator()
        staged(holdfast("init", "--coordinator", s.zk, "--nodes", nodes, "--shards", shards)[0] == 0, "init")
        for n in s.names: s.start(n, app)
        s.whole()
    def coordinator(s): s.c = spawn("c", "coordinator", "--members", s.zk.split("/")[0], "--id", 1, "--data", TMP + "/c", "--run-dir", RUN + "/c")
    def start(s, n, app=None):
        s.app[n] = app or s.app[n]
        s.p[n] = spawn(f"n{n}", "node", "--coordinator", s.zk, "--name", f"n{n}", "--port", BASE + 3 * n, "--data", f"{TMP}/n{n}", "--run-dir", f"{RUN}/n{n}", "--rehearsal", "0s", "--app", s.app[n], *s.flags)
    def stop(s, n, how=signal.SIGTERM): s.p[n].send_signal(how); s.p[n].wait(30)
    def up(s): return [n for n in s.p if s.p[n].poll() is None]
    def ask(s, n, method, path, body=None, key=None, admin=False, timeout=12):
        c = http.client.HTTPConnection("127.0.0.1", BASE + 3 * n + admin, timeout=timeout)
        try:
            c.request(method, path, json.dumps(body) if isinstance(body, dict) else body, {"Idempotency-Key": key} if key else {}); r = c.getresponse(); b = r.read()
            try: return r.status, json.loads(b)
            except ValueError: return r.status, b
        except (OSError, http.client.HTTPException) as e: return 0, repr(e)
        finally: c.close()
    def insist(s, method, path, body=None, seconds=60, admin=False):
        key = None if method == "GET" or admin else str(random.random())
        got = within(seconds, lambda: (r := s.ask(random.choice(s.up()), method, path, body, key, admin))[0] not in (0, 429, 503) and r)
        staged(got and got[0] // 100 == 2, f"{method} {path}: {got}"); return got[1]
    def owner(s, name): return int(s.insist("GET", "/objects/" + name, admin=True)["owner"][1:])
    def whole(s):
        well = lambda n: s.ask(n, "GET", "/health/ready", admin=True)[0] == 200 and (r := s.ask(n, "GET", "/cluster", admin=True))[0] == 200 and r[1]["underReplicatedShards"] == 0
        staged(within(120, lambda: s.up() and all(map(well, s.up()))), "no full strength: " + "".join(open(f).read()[-500:] for f in glob.glob(TMP + "/*.log")))
    def run(s, *words): return holdfast(*words, "--admin", ",".join(f"127.0.0.1:{BASE + 3 * n + 1}" for n in s.up()))
    def move(s, n, app):
        """One step of an upgrade or a rollback, by docs/running.md."""
        s.stop(n); s.start(n, app); s.whole(); staged(n in s.up(), "the jar was refused: " + open(f"{TMP}/n{n}.log").read()[-600:])
def verdict(broken):
    for it in broken: print("BROKEN", it)
    print("FAIL" if broken else "PASS"); sys.exit(1 if broken else 0)
HEAP, N = os.environ.get("HEAP", "256"), int(os.environ.get("OBJECTS", 24))
def spawn(name, *words):
    p = subprocess.Popen(["./holdfast", *map(str, words)], stdout=open(f"{TMP}/{name}.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "HOLDFAST_JAVA_OPTS": f"-Xmx{HEAP}m -Xms64m -XX:ActiveProcessorCount={os.environ.get('CORES', 2)}"})
    PROCS.append(p); return p
APP = '''/*RET*/ record Doc(int n, byte[] data /*MORE*/) {}
record Old(int n, byte[] data, String note) {}
static final class Box { final OrderedMap<Integer, Doc> docs; final Counter turns; /*FIELD*/
  Box(Context self) { docs = self.map("docs", Integer.class, Doc.class); turns = self.counter("turns"); /*INIT*/ } }
public void define(Definition app) {
  app.type("box", Box::new).get("/b/{id}", (b, _) -> { var l = new ArrayList<String>(); for (var e : b.docs.entries()) l.add("d" + e.getKey()); /*LIST*/ return Reply.ok(b.turns.get() + " " + String.join(" ", l)); })
    .post("/b/{id}/put", (b, r) -> { int n = (int) r.query("n", 0, 0, 99); b.docs.put(n, new Doc(n, new byte[3000000] /*FILL*/)); return Reply.ok(1); })
    .post("/b/{id}/wipe", (b, r) -> { for (int n = 0; n < 5; n++) { b.docs.get(n); b.docs.remove(n); } return Reply.ok(b.turns.next()); }); }'''
v1 = jar(APP, MORE=", String note", FILL=', "hi"'); control = "control" in sys.argv
v2 = v1 if control else jar(APP, RET='@Retired("note")', FIELD="final OrderedMap<Integer, Old> old, old2;", INIT='old = self.map("docs#retired", Integer.class, Old.class); old2 = self.map("docs#retired2", Integer.class, Old.class);',
  LIST='for (var e : b.old.entries()) l.add("r" + e.getKey() + e.getValue().note()); for (var e : b.old2.entries()) l.add("TWICE" + e.getKey());')
c = Cluster(v1, shards=3); ids = [f"b{i}" for i in range(N)]; got = {}; bad = []
for b in ids:
    for n in range(5): c.insist("POST", f"/b/{b}/put?n={n}")
for n in c.names: c.move(n, v2)
time.sleep(6); c.whole(); staged(len(c.up()) == 3, "a node died early")
def wipe(b):
    while (r := c.ask(random.choice(c.names), "POST", f"/b/{b}/wipe", key="k"))[0] in (0, 429, 503): time.sleep(.2)
    got[b] = r
for b in ids: threading.Thread(target=wipe, args=(b,), daemon=True).start()
end = time.time() + 90; quiet = 0
while time.time() < end and quiet < 10:
    time.sleep(.3); quiet += len(got) == N
    for n in c.names:
        if n not in c.up(): bad.append(f"n{n} died: " + open(f"{TMP}/n{n}.log").read().strip().splitlines()[-1][:90]); print(bad[-1]); c.start(n)   # as systemd would
print(len(got), "of", N, "answered", collections.Counter(map(str, got.values())))
for b in list(got):
    if got[b] == (200, 1) and (s := c.insist("GET", "/b/" + b)) != ("1 " if control else "1 r0hi r1hi r2hi r3hi r4hi"): bad.append(f"WRONG {b}: {s}")
verdict(bad)
