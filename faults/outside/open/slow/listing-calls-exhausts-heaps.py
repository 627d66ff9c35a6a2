"""A handler passes a visitor's text to a service with withQuery. A visitor sends 300 texts of 1 MB, and the service refuses those calls with 414.
The nodes serve on. Then the operator runs `holdfast status`, and `holdfast calls`. No node may stop, and the calls must be listed.

docs/security.md: whoever reaches the clients' port cannot "exhaust a node's memory". With --control the operator runs neither command."""

import socket
import threading
import time

from staging.guarding import CLUB, Secret
from staging.rig import Rig, holdfast, lab, staged, verdict
from staging.talking import CONTROL

door, bad = socket.create_server(("127.0.0.1", 0), backlog=512), []


def refuse(k):
    with k, k.makefile("rb") as lines:
        try:
            while lines.readline():
                length = 0
                while line := lines.readline().strip().lower():
                    length = int(line[15:]) if line.startswith(b"content-length:") else length
                lines.read(length)
                k.sendall(b"HTTP/1.1 414 URI Too Long\r\nContent-Length: 0\r\n\r\n")
        except OSError:
            pass


def accept():
    while True:
        threading.Thread(target=refuse, args=(door.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
with Rig(lab(**CLUB), 27930, *Secret("one=first").flags, "--set", f"provider=http://127.0.0.1:{door.getsockname()[1]}") as rig:
    staged(rig.whole(), "the cluster is not whole")
    end, taken = time.monotonic() + 150, 0
    while taken < 300 and time.monotonic() < end and len(rig.up()) == 3:
        status = rig.ask(f"n{taken % 3 + 1}", "POST", f"/clubs/c{taken}/tell", "q=" + "z" * 1_000_000)[0]
        taken += status not in (0, 429, 503)
    time.sleep(15)
    print(f"{taken} texts were sent, and {rig.up()} run")
    staged(taken == 300 and len(rig.up()) == 3, "the nodes did not take the texts")
    for command in () if CONTROL else ("status", "calls"):
        code, said = holdfast(command, *rig.admin(*rig.nodes))
        time.sleep(5)
        if len(rig.up()) < 3:
            bad.append(f"STOPPED: after holdfast {command}, only {rig.up()} run")
            break
        if command == "calls" and "z" * 20 not in said and "No answer" in said:
            bad.append(f"LIST: it exited with {code}, and said {said[:300]}")
    if CONTROL:
        time.sleep(20)
        bad += [] if len(rig.up()) == 3 else [f"STOPPED: only {rig.up()} run"]
    rig.grep("OutOfMemory|too large to send")
verdict(bad)
