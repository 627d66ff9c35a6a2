"""What the cases about operators' commands share: a tally to write to, and the handling of disks and of the coordinator."""

import os
import random
import re
import shutil
import signal
import subprocess
import time

from staging.lib import alive
from staging.rig import BOXES, Rig, holdfast, lab, staged, within


def tallies():
    """A jar with tallies, which count their writes, and with the boxes of rig.BOXES."""
    return lab(
        MORE=BOXES["MORE"] + 'static final class Tally { final Counter n; Tally(Context self) { n = self.counter("n"); } }',
        DEFINE=BOXES["DEFINE"]
        + """app.type("tally", Tally::new).get("/tallies/{id}", (t, _) -> Reply.ok(t.n.get()))
                 .post("/tallies/{id}", (t, _) -> Reply.ok(t.n.next()));""",
    )


class Site(Rig):
    def __init__(s, jar, port, *flags, **options):
        super().__init__(jar, port, *flags, heap="256m", **options)
        s.members, s.servers = s.file["coordinators"], s.flag("n1", "--coordinator")

    def count(s, id="t", times=1):
        """Saves so many writes to a tally, and returns its count."""
        for _ in range(times):
            key = {"Idempotency-Key": str(random.random())}
            got = staged(
                within(60, lambda: (r := s.ask(random.choice(s.up()), "POST", f"/tallies/{id}", headers=key))[0] == 200 and r),
                "a write failed",
            )
        return got[1]

    def read(s, id="t", seconds=20):
        """A tally's count, or None if no node gives it in that time."""
        got = within(seconds, lambda: s.up() and (r := s.ask(random.choice(s.up()), "GET", f"/tallies/{id}", timeout=3))[0] == 200 and r)
        return got[1] if got else None

    def health(s, seconds=60):
        got = within(
            seconds, lambda: s.up() and (r := s.ask(random.choice(s.up()), "GET", "/cluster", kind="admin", timeout=5))[0] == 200 and r
        )
        return staged(got, "no node answers GET /cluster")[1]

    def conditions(s):
        return {trouble["condition"] for trouble in s.health()["troubles"]}

    def ready(s, *names):
        """Waits until these nodes, or all that run, have joined or have exited."""

        def joined(n):
            return not alive(s.nodes[n]["pid"]) or s.ask(n, "GET", "/nodes", kind="admin", timeout=2)[0] == 200

        return within(90, lambda: all(map(joined, names or s.nodes)))

    def run(s, *words):
        return holdfast(*words, *s.admin())

    def declare_lost(s, n):
        """It is refused until the node's session with the coordinator has ended."""
        staged(within(40, lambda: s.run("declare-lost", n, "--switched-off-for-good")[0] == 0, 1), "declare-lost is refused")

    def accept_loss(s, through):
        """The request that `holdfast accept-loss` sends. It returns sooner than the command, before the shards have reopened."""
        return s.ask(through, "POST", "/accept-loss", "confirmed writes may be lost", kind="admin")[1]

    def fill(s, megabytes):
        """Gives the shards enough data that a copy takes a moment."""
        for _ in range(megabytes // 2):
            staged(within(30, lambda: s.ask(s.up()[0], "POST", "/boxes/b?count=20&bytes=100000")[0] == 204), "a write failed")

    def take_disk(s, n):
        """Moves a stopped node's data folder away, which leaves it an empty one."""
        aside = f"{s.dir}/{n}.disk-{random.randrange(1 << 30)}"
        os.rename(s.nodes[n]["data"], aside)
        return aside

    def put_disk(s, n, disk):
        shutil.rmtree(s.nodes[n]["data"], ignore_errors=True)
        os.rename(disk, s.nodes[n]["data"])

    def reboot(s, n):
        shutil.rmtree(s.flag(n, "--run-dir"), ignore_errors=True)

    def stop_coordinator(s):
        for member in s.members:
            if alive(member["pid"]):
                os.kill(member["pid"], signal.SIGKILL)
        staged(within(20, lambda: not any(alive(member["pid"]) for member in s.members), 0.05), "the coordinator does not stop")
        time.sleep(0.5)

    def start_coordinator(s, empty=False):
        for member in s.members:
            if empty:
                shutil.rmtree(member["data"], ignore_errors=True)
            p = subprocess.Popen(member["command"], stdout=open(f"{s.dir}/{member['name']}.again.log", "a"), stderr=subprocess.STDOUT)
            s.extra.append(p)
            member["pid"] = p.pid

    def stop_all(s):
        for n in s.up():
            s.kill(n)
        staged(within(20, lambda: not s.up(), 0.05), "the nodes do not stop")
        s.stop_coordinator()

    def rebuild(s, names, *flags):
        """Steps 2 to 4 of the runbook's "Rebuilding the coordinator", once everything is stopped. Returns the command's status and words."""
        s.start_coordinator(empty=True)
        for n in names:
            s.restart(n)
        staged(
            within(90, lambda: all(s.ask(n, "GET", "/health/ready", kind="admin", timeout=2)[0] for n in names)), "the nodes do not start"
        )
        code, said = holdfast("rebuild-coordinator", "--coordinator", s.servers, "--wait", "10s", *flags)
        said = "\n".join(line for line in said.splitlines() if not re.match(r"\d", line) or "stay shut" in line)
        if code == 0:
            s.ready(*names)
        return code, said
