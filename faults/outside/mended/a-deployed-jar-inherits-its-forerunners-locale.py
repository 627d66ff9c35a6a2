#!/usr/bin/env python3
"""A jar must answer the same after it was deployed as after a start.

The first jar sets the default locale and time zone. The second sets neither, and keeps its formats in static fields.
It is deployed, and the nodes then restart. With --control, the first jar sets nothing either.
"""
import signal
import sys
import time

from staging.rig import Rig, holdfast, staged, verdict
from staging.versions import jar

APPLICATION = """
static final java.time.format.DateTimeFormatter DAY = java.time.format.DateTimeFormatter.ofPattern("d MMMM HH:mm");
static final Clock CLOCK = Clock.systemDefaultZone();
static final class Show {
  Show(Context self) {}
  Reply read(Request r) { return Reply.ok(DAY.format(Instant.parse("2030-01-01T18:00:00Z").atZone(CLOCK.getZone()))); }
}
public void define(Definition app) {
  /*DEFAULTS*/
  app.type("show", Show::new).get("/shows/{id}", Show::read);
}
"""
SETS = "int first = 1;" if "--control" in sys.argv else 'TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); Locale.setDefault(Locale.GERMANY);'

with Rig(jar(APPLICATION, DEFAULTS=SETS), 21000, "--coordinators", 3) as rig:
    code, said = holdfast("deploy", jar(APPLICATION), *rig.admin())
    staged(code == 0, said)
    time.sleep(5)
    deployed = {rig.get(f"/shows/s{it}") for it in range(30)}
    for node in rig.nodes:
        rig.stop(node, signal.SIGTERM)
        rig.restart(node)
        staged(rig.whole(), "a node did not come back")
    restarted = {rig.get(f"/shows/s{it}") for it in range(30)}
verdict([f"CHANGED: the jar answered {deployed} once deployed, and {restarted} after restarts"] * (deployed != restarted))
