#!/usr/bin/env python3
"""Correct timers of 30 s must end within 90 s, though another type's timers spin.

See journal/bugs/long-turns-beside-stopped-code.md.
"""
import time

from staging.releases import each
from staging.rig import Rig, verdict, within
from staging.versions import jar, saved

EARLY, SPINNERS, LATE = 140, 36, 6
APPLICATION = """
static final Message<String> ENDED = new Message<>("tally", "ended", String.class);
static final class Slow {
  final Timers timers;
  Slow(Context self) {
    var tally = self.sender(ENDED);
    timers = self.timers("timers", name -> {
      try { Thread.sleep(30_000); } catch (InterruptedException e) { throw new IllegalStateException(e); }
      tally.send("all", name);
    });
  }
}
static final class Spinner {
  final Timers timers;
  Spinner(Context self) { timers = self.timers("timers", name -> { while (System.nanoTime() != 0) {} }); }
}
static final class Tally {
  final Counter ended;
  Tally(Context self) { ended = self.counter("ended"); self.on(ENDED, name -> ended.next()); }
}
static Reply set(Timers timers) { timers.set("soon", Duration.ofSeconds(1)); return Reply.ok(1); }
public void define(Definition app) {
  app.type("slow", Slow::new).post("/slow/{id}", (it, request) -> set(it.timers));
  app.type("spinner", Spinner::new).post("/spinners/{id}", (it, request) -> set(it.timers));
  app.type("tally", Tally::new).get("/tallies/{id}", (it, request) -> Reply.ok(it.ended.get()));
}
"""

with Rig(jar(APPLICATION), 21000, "--shards", 1) as rig:
    each(lambda i: saved(rig, f"/slow/early{i}"), range(EARLY))
    time.sleep(10)
    each(lambda i: saved(rig, f"/spinners/s{i}"), range(SPINNERS))
    time.sleep(5)
    each(lambda i: saved(rig, f"/slow/late{i}"), range(LATE))
    within(75, lambda: rig.get("/tallies/all") >= EARLY, 2)
    ended = rig.get("/tallies/all")
verdict([f"UNDONE: only {ended} of {EARLY + LATE} timers have ended"] * (ended < EARLY))
