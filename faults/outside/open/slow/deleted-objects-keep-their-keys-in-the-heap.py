"""Short-lived objects: each puts 2,000 addresses into a map in one turn, and is deleted by its next. At most eight exist at a time, which is 4 MB of state.
No node with the default heap of 2 GB may run out of it, or tell its operator that it all but has.

server/README.md: the cache of objects and the busy objects get 5/32 of the heap. The control does more work, with 2,100 addresses in each.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from staging.rig import Rig, lab, staged, verdict

JOBS, SECONDS, ADDRESSES = 14_000, 230, 2100 if "--control" in sys.argv else 2000
MORE = (
    """static final class Job { static final String SITE = "https://shop.example/" + "p".repeat(200); final Context self; final OrderedMap<String,
        Boolean> pages;
  Job(Context self) { this.self = self; pages = self.map("pages", String.class, Boolean.class); }
  Reply plan(Request r) { for (int i = 0; i < %d; i++) pages.put(SITE + (10_000 + i), false); return Reply.noContent(); }
  Reply end(Request r) { self.delete(); return Reply.noContent(); } }"""
    % ADDRESSES
)
DEFINE = 'app.type("job", Job::new).put("/jobs/{id}", Job::plan).delete("/jobs/{id}", Job::end);'

with Rig(lab(MORE=MORE, DEFINE=DEFINE), 27160, heap="2g") as rig:
    staged(rig.whole(), "the cluster is not well")
    began, waits = time.monotonic(), []
    logs = [*Path(rig.dir).glob("*.log"), *Path(rig.dir).glob("logs/*")]

    def with_full_heaps():
        return [log.name for log in logs if "The heap has all but run out" in log.read_text()]

    def is_over():
        return len(rig.up()) < 3 or with_full_heaps() or time.monotonic() - began > SECONDS

    def insist(method, job):
        while not is_over():
            asked = time.monotonic()
            status = rig.ask(f"n{job % 3 + 1}", method, f"/jobs/j{job}")[0]
            waits.append(time.monotonic() - asked)
            if status == 204:
                return True
            time.sleep(0.1)

    with ThreadPoolExecutor(8) as pool:
        done = sum(map(bool, pool.map(lambda job: insist("PUT", job) and insist("DELETE", job), range(JOBS))))
    dead = [n for n in rig.nodes if n not in rig.up()]
    full = with_full_heaps()
    print(f"the median request took {sorted(waits)[len(waits) // 2]:.2f} s, and the slowest {max(waits):.2f} s")
    print(f"{done} jobs were made and deleted in {time.monotonic() - began:.0f} s; dead nodes: {dead}")
    rig.grep("OutOfMemory|all but run out")
    staged(dead or full or done == JOBS, "the machine was too slow to make all the jobs")
verdict(
    [f"CRASH: {len(dead)} of 3 nodes died after {done} short-lived objects"] * bool(dead)
    + [f"FULL: {name} says that its heap has all but run out" for name in full]
)
