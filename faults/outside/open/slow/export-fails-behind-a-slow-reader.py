"""`export` is piped into a program that takes 300 lines a second, such as one that sends a request for each. No node fails. It must write every line.

Promised: "`export TYPE` writes each cell and map entry of that type as a line of JSON ... It reads a running cluster at one moment ... If a
node fails it exits with 1."
To keep the case short, the reader goes at full speed after 80 s. In the control it does so from the start.
"""

import subprocess
import time

from staging.releases import CONTROL
from staging.rig import Rig, staged, verdict
from staging.versions import jar, saved

LISTS, ENTRIES, SLOW_FOR = 100, 2000, 0 if CONTROL else 80
app = jar("""static final class Numbers { final OrderedMap<Long, Long> rows;
    Numbers(Context self) { rows = self.map("rows", Long.class, Long.class); }
    Reply fill(Request r) { for (long i = r.query("count", 1, 1, 9999); i > 0; i--) rows.put(i, i); return Reply.noContent(); } }
  public void define(Definition app) { app.type("list", Numbers::new).post("/lists/{id}", Numbers::fill); }""")
with Rig(app, 20000, "--shards", 6) as c:
    for i in range(LISTS):
        saved(c, f"/lists/l{i}?count={ENTRIES}")
    staged(c.whole(), "the cluster is not well")
    export = subprocess.Popen(["./holdfast", "export", "list", *c.admin()], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    c.extra.append(export)
    lines, began = 0, None
    for _ in export.stdout:
        lines += 1
        began = began or time.monotonic()
        if lines < 300 * SLOW_FOR:
            time.sleep(max(0, began + lines / 300 - time.monotonic()))
    said = export.communicate()[1].strip().splitlines()[-1]
    print(f"export exits with {export.returncode} after {lines} lines: {said}")
    staged(lines and len(c.up()) == 3, "the export did not begin, or a node has stopped")
    verdict(
        [f"INCOMPLETE: {lines} of {LISTS * ENTRIES} lines, with every node up: {said}"]
        * (lines != LISTS * ENTRIES or export.returncode != 0)
    )
