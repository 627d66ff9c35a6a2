"""A handler spreads its work over virtual threads, and a bug makes that work loop. Then another node dies. Its shards must still be taken over.

Promised: "A handler that blocks or spins holds up no other object". Promised: "a cluster needs no operator for a node that dies".
One such request reaches each of two nodes, and both objects are suspended, as the runbook says. The control runs the same loops on platform threads.
"""

import sys
import time

from staging.rig import BOXES, Rig, holdfast, lab, staged, verdict, within

THREADS = "Platform().daemon()" if "--control" in sys.argv else "Virtual()"
REPORTS = (
    """static final class Report { Report(Context self) {}
  static long total(int part) { long sum = 0; for (long row = part; row != -1; row = (row + 1) % 1000) sum += row; return sum; }
  Reply make(Request r) {
    var pool = java.util.concurrent.Executors.newThreadPerTaskExecutor(Thread.of"""
    + THREADS
    + """.factory());
    var parts = java.util.stream.IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .mapToObj(part -> java.util.concurrent.CompletableFuture.supplyAsync(() -> total(part), pool)).toList();
    return Reply.ok(parts.stream().mapToLong(it -> it.join()).sum()); } }"""
)
jar = lab(MORE=BOXES["MORE"] + REPORTS, DEFINE=BOXES["DEFINE"] + 'app.type("report", Report::new).post("/reports/{id}", Report::make);')

with Rig(jar, 25500, "--set", "provider=http://127.0.0.1:25599") as rig:
    staged(rig.whole(), "the cluster did not settle")

    def write(box):
        return rig.ask("n1", "POST", f"/boxes/{box}", timeout=2)[0] == 204

    staged(all(within(20, lambda: write(f"b{i}")) for i in range(30)), "the first writes failed")

    def owned(type, n, ids):
        return [id for id in ids if rig.where(type, id)["owner"] == n]

    reports = {n: staged(owned("report", n, [f"r{i}" for i in range(30)]), n + " owns no report")[0] for n in ("n1", "n2")}
    for n, id in reports.items():
        staged(rig.ask(n, "POST", "/reports/" + id, timeout=2)[0] in (0, 503), "the report did not spin")
    for id in reports.values():
        print(holdfast("suspend", "report/" + id, *rig.admin()))
    waiting = set(staged(owned("box", "n3", [f"b{i}" for i in range(30)]), "n3 owns no box"))
    count = len(waiting)
    rig.stop("n3")
    began = time.monotonic()

    def all_answer():
        waiting.difference_update([box for box in waiting if write(box)])
        return not waiting

    within(70, all_answer)
    print(
        f"{count - len(waiting)} of the dead node's {count} objects answered within {time.monotonic() - began:.0f} s; running: {rig.up()};",
        "ready:",
        [rig.ask(n, "GET", "/health/ready", kind="admin")[0] for n in rig.up()],
    )
verdict(
    [f"NO TAKEOVER: {len(waiting)} of {count} other objects had no owner over a minute after one node of three had died"] if waiting else []
)
