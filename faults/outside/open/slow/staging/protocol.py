"""What the cases about replication and disks share: bins of bytes, writers that fill them, and a disk that can be slowed or stalled."""

import collections
import itertools
import os
import random
import subprocess
import threading
import time

from staging.lib import scratch
from staging.rig import staged, within

# A bin keeps `count` more values of `bytes` each. With `over`, they replace the first ones instead. It answers with its number of turns.
BINS = {
    "MORE": """static final class Bin { final OrderedMap<Long, byte[]> rows; final Counter n, turns;
  Bin(Context self) { rows = self.map("rows", Long.class, byte[].class); n = self.counter("n"); turns = self.counter("turns"); }
  Reply fill(Request r) {
    for (long i = r.query("count", 1, 1, 9999); i > 0; i--) {
      var b = new byte[(int) r.query("bytes", 1, 1, 1 << 22)]; ThreadLocalRandom.current().nextBytes(b);
      rows.put(r.query("over", 0, 0, 1) == 1 ? -i : n.next(), b);
    }
    return Reply.ok(turns.next()); } }""",
    "DEFINE": 'app.type("bin", Bin::new).post("/bins/{id}", Bin::fill).get("/bins/{id}", (b, _) -> Reply.ok(b.turns.get()));',
}


def one_bin_a_shard(rig, shards):
    found = {}
    for i in itertools.count():
        found.setdefault(rig.where("bin", f"b{i}")["shard"], f"b{i}")
        if len(found) == shards:
            return [found[shard] for shard in sorted(found)]


def fill(rig, bins, turns, query):
    def each(some):
        for id in some:
            for _ in range(turns):
                if not within(60, lambda: rig.ask(random.choice(rig.up()), "POST", f"/bins/{id}?{query}")[0] == 200, 0.05):
                    return failed.append(id)

    failed, threads = [], [threading.Thread(target=each, args=(bins[i::3],)) for i in range(3)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    staged(not failed and len(rig.up()) == len(rig.nodes), "the bins could not be filled")


class Writers:
    """Writes to the bins in turn, at most `per_second` times in all. `answers` has (time, bin, status), and `saved` each bin's last confirmed turn."""

    def __init__(s, rig, bins, query, per_second, nodes=None, threads=4, timeout=5):
        s.answers, s.saved, s.on, turn = [], {}, True, itertools.count()

        def write():
            time.sleep(random.random() * threads / per_second)
            while s.on:
                began, id = time.monotonic(), bins[next(turn) % len(bins)]
                status, body = rig.ask(random.choice(nodes or list(rig.nodes)), "POST", f"/bins/{id}?{query}", timeout=timeout)
                s.answers.append((time.monotonic(), id, status))
                if status == 200:
                    s.saved[id] = max(body, s.saved.get(id, 0))
                time.sleep(max(0, began + threads / per_second - time.monotonic()))

        s.threads = [threading.Thread(target=write, daemon=True) for _ in range(threads)]
        for t in s.threads:
            t.start()

    def last(s, seconds):
        return collections.Counter(status for at, _, status in list(s.answers) if at > time.monotonic() - seconds)

    def stop(s):
        s.on = False
        for t in s.threads:
            t.join()


def logs(rig, n):
    return "".join(open(f, errors="replace").read() for f in (f"{rig.dir}/logs/{n}.log", f"{rig.dir}/{n}.again.log") if os.path.exists(f))


def short(rig, n="n1"):
    status, it = rig.ask(n, "GET", "/cluster", kind="admin", timeout=4)
    return it["underReplicatedShards"] + it["unservedShards"] if status == 200 else None


def preload(source):
    folder = scratch()
    (folder / "it.c").write_text(source)
    built = subprocess.run(
        ["cc", "-shared", "-fPIC", "-O2", "-o", folder / "it.so", folder / "it.c", "-ldl"], capture_output=True, text=True
    )
    staged(built.returncode == 0, built.stderr)
    return folder / "it.so"


class Disk:
    """From the node's next start on, syncs of the files in its data folder whose paths contain `only` wait while the disk is stalled, each
    for at most `seconds`."""

    SOURCE = r"""
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>
    static void await(int file) {
      char link[32], path[4096] = {0};
      if (access(getenv("DISK_STALL"), F_OK)) return;
      snprintf(link, sizeof link, "/proc/self/fd/%d", file);
      if (readlink(link, path, sizeof path - 1) < 0 || strstr(path, getenv("DISK_DATA")) != path || !strstr(path, getenv("DISK_ONLY"))) return;
      for (long waited = 0; !access(getenv("DISK_STALL"), F_OK) && waited < atol(getenv("DISK_MILLIS")); waited += 50) usleep(50000);
    }
    int fsync(int file) { await(file); return ((int (*)(int)) dlsym(RTLD_NEXT, "fsync"))(file); }
    int fdatasync(int file) { await(file); return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(file); }"""

    def __init__(s, rig, n, only="/", seconds=10**6):
        s.flag = scratch() / "stalled"
        rig.nodes[n]["command"][:0] = [
            "env",
            f"LD_PRELOAD={preload(Disk.SOURCE)}",
            f"DISK_STALL={s.flag}",
            f"DISK_DATA={os.path.realpath(rig.nodes[n]['data'])}/",
            f"DISK_ONLY={only}",
            f"DISK_MILLIS={seconds * 1000:.0f}",
        ]

    def stall(s):
        s.flag.touch()

    def mend(s):
        s.flag.unlink(missing_ok=True)


class Uplinks:
    """Limits what a node sends. Make it before the cluster, as root, in a network namespace of the case's own."""

    MARKS_SOCKETS_WITH_ITS_PID = r"""
    #include <sys/socket.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int socket(int family, int type, int protocol) {
      int made = syscall(SYS_socket, family, type, protocol), mark = getpid();
      if (made >= 0) setsockopt(made, SOL_SOCKET, SO_MARK, &mark, sizeof mark);
      return made;
    }"""

    def __init__(s):
        staged("OWN_NETWORK" in os.environ, "this is not a network of the case's own")
        s.run(
            "ip link set lo up mtu 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb"
            " && nft add table ip t && nft add chain ip t c '{type filter hook output priority 0;}'"
        )
        os.environ["LD_PRELOAD"] = str(preload(s.MARKS_SOCKETS_WITH_ITS_PID))

    def run(s, command):
        done = subprocess.run(command, shell=True, capture_output=True, text=True)
        staged(done.returncode == 0, done.stderr)

    def limit(s, rig, n, megabits, queue_packets):
        s.run(
            f"tc class add dev lo parent 1: classid 1:{n[1:]} htb rate {megabits}mbit && tc qdisc add dev lo parent 1:{n[1:]} pfifo limit {queue_packets}"
            f" && nft add rule ip t c meta mark {rig.nodes[n]['pid']} meta priority set 1:{n[1:]}"
        )
