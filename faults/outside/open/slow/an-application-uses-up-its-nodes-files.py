#!/usr/bin/env python3
"""A node must stay up though a handler opens files without end, and closes none.

With --control it closes them. See journal/bugs/an-application-can-use-up-its-nodes-files.md.
"""
import resource
import sys
import time

from staging.rig import Rig, staged, verdict
from staging.versions import jar

FILES_MAX = 4096
HOARDER = """
static final List<java.io.InputStream> kept = Collections.synchronizedList(new ArrayList<>());
static final class Hoarder {
  final Cell<byte[]> load;
  Hoarder(Context self) { load = self.cell("load", byte[].class); }
  Reply store(Request r) {
    try {
      for (int i = 0; i < 1000; i++) { var in = new java.io.FileInputStream("/dev/null"); /*KEEP*/ }
    } catch (java.io.IOException noneLeft) {}
    var bytes = new byte[500_000];
    new Random().nextBytes(bytes);
    load.set(bytes);
    return Reply.ok(0);
  }
}
public void define(Definition app) { app.type("hoarder", Hoarder::new).post("/hoarders/{id}", Hoarder::store); }"""

resource.setrlimit(resource.RLIMIT_NOFILE, (FILES_MAX, FILES_MAX))
with Rig(jar(HOARDER, KEEP="in.close();" if "--control" in sys.argv else "kept.add(in);"), 24000) as rig:
    staged(rig.whole(), "the cluster did not reach full strength")
    owner = rig.ask("n1", "GET", "/objects/hoarder/h", kind="admin")[1]["owner"]
    door = next(it for it in rig.nodes if it != owner)
    staged(rig.ask(door, "POST", "/hoarders/h")[0] == 200, "the first write was not taken")
    end = time.monotonic() + 30
    while time.monotonic() < end and owner in rig.up():
        rig.ask(door, "POST", "/hoarders/h", timeout=3)
    stopped = [it for it in rig.nodes if it not in rig.up()]
verdict([f"STOPPED: {it}" for it in stopped])
