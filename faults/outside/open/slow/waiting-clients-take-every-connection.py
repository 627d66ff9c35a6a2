"""Clients wait at one object for a deferred reply, 3,000 through each node, and a few more keep coming.
Other objects must still be served, and the request that ends the wait must get in.

docs/guide.md bounds a node's waiting clients, "and half of that for one object. Others get 503". docs/architecture.md: "whoever needs
little always finds room".
The heap is 256 MB only to need fewer connections: at the default it takes 21,845 for each node, or its limit on files. In the control 2,000 wait at each.
"""

import collections
import contextlib
import resource
import socket
import sys
import time

from staging.rig import Rig, lab, staged, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
WAITERS, PROBES = 2000 if "--control" in sys.argv else 3000, 60
MORE = """static final class Lobby { final Context self; final Cell<PendingReply> opening;
  Lobby(Context self) { this.self = self; opening = self.cell("opening", PendingReply.class); }
  Reply await(Request r) { if (opening.get().isEmpty()) opening.set(self.defer(Duration.ofMinutes(30), Reply.noContent()));
      return opening.get().orElseThrow(); }
  Reply open(Request r) { return Reply.ok(self.reply(opening.get().orElseThrow(), Reply.ok("come in"))); } }"""
DEFINE = 'app.type("lobby", Lobby::new).post("/lobbies/{id}/wait", Lobby::await).post("/lobbies/{id}/open", Lobby::open);'

with Rig(lab(MORE=MORE, DEFINE=DEFINE), 27200, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not well")
    rig.get("/things/other")
    waiters = []

    def arrive(count):
        for _ in range(count):
            for n in rig.nodes:
                with contextlib.suppress(ConnectionError):
                    waiters.append(socket.create_connection(("127.0.0.1", rig.port(n)), 15))
                    waiters[-1].sendall(b"POST /lobbies/sale/wait HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
            time.sleep(0.003)

    def tally(method, path, times):
        statuses = collections.Counter()
        for i in range(times):
            arrive(3)
            time.sleep(0.2)
            statuses[rig.ask(f"n{i % 3 + 1}", method, path.format(i))[0]] += 1
        return statuses

    arrive(WAITERS)
    time.sleep(3)
    others = tally("GET", "/things/other{}", PROBES)
    print(
        "reads of other objects:",
        dict(others),
        "; /health/ready:",
        [rig.ask(n, "GET", "/health/ready", kind="admin")[0] for n in rig.nodes],
    )
    openings = tally("POST", "/lobbies/sale/open", 15)
    print("requests to end the wait:", dict(openings))
    staged(len(rig.up()) == 3, "a node died")
verdict(
    [f"SHUT OUT: {others[200]} of {PROBES} reads of other objects were answered"] * (others[200] < PROBES * 0.9)
    + ["STUCK: no node took the request that would end the wait"] * (not openings[200])
)
