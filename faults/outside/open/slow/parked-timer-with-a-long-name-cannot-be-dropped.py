"""A timer whose name is within the limit of 1,024 bytes (700 backslashes) is parked. Promised: it "can be retried or dropped". The
control's name is 700 letters."""

import json
import re
import sys

from staging.rig import Rig, holdfast, lab, staged, verdict, within

MORE = r"""static final class Job { final Timers t; Job(Context self) { t = self.timers("t", _ -> { throw new IllegalStateException("bad"); }); }
  Reply go(Request r) { t.set("LETTER".repeat(700), java.time.Duration.ZERO); return Reply.ok(0); } }""".replace(
    "LETTER", "x" if "--control" in sys.argv else "\\\\"
)
with Rig(
    lab(MORE=MORE, DEFINE='app.type("job", Job::new).post("/jobs/{id}", Job::go);'), 27300, "--jvm-option=-XX:TieredStopAtLevel=1"
) as rig:
    staged(rig.ask("n1", "POST", "/jobs/a")[0] == 200, "not set")

    def listed():
        return re.search(r'"timer t/[^"]*"', json.dumps(rig.ask("n1", "GET", "/parked", kind="admin")[1]))

    name = json.loads(staged(within(40, listed), "not parked")[0])
    code, said = holdfast("parked", "--drop", "job/a", "--event", name, *rig.admin())
    print(len(name), code, said[:300])
    gone = within(8, lambda: not listed())
verdict([] if gone else ["OTHER PROMISE: a parked timer cannot be dropped by the name under which it is listed"])
