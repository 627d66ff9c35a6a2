#!/usr/bin/env python3
"""An authenticator that fails to refresh its keys, and keeps the old ones whole, must cost no more than the request that met the failure.

It reads a file of tokens in define(), and again every five seconds. The file is away for 80 s.
See journal/bugs/a-throw-admitted-revoked-tokens.md.
With --lazy, define() reads nothing. With --control, the file stays.
"""
import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.versions import jar

APPLICATION = """
volatile Set<String> tokens = Set.of();
volatile long dueNanos = System.nanoTime();
void refresh() {
  dueNanos = System.nanoTime() + 5_000_000_000L;
  try { tokens = Set.copyOf(java.nio.file.Files.readAllLines(java.nio.file.Path.of("/*FILE*/"))); }
  catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
}
public void define(Definition app) {
  /*FIRST*/
  app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.ok(1));
  app.authenticator(knock -> {
    if (System.nanoTime() - dueNanos >= 0) refresh();
    return knock.header("Authorization").filter(tokens::contains);
  });
}
"""
IS_LAZY = "--lazy" in sys.argv


def status_at(node: str) -> int:
    return int(rig.ask(node, "GET", "/things/a", headers={"Authorization": "good"}, timeout=6)[0])


def statuses_at(node: str) -> list[int]:
    statuses, end = [], time.monotonic() + (20 if IS_LAZY else 80)
    while time.monotonic() < end:
        statuses.append(status_at(node))
        time.sleep(0.2)
    return statuses


file = scratch() / "tokens"
file.write_text("good\n")
with Rig(jar(APPLICATION, FILE=str(file), FIRST="" if IS_LAZY else "refresh();"), 21000) as rig, ThreadPoolExecutor() as pool:
    staged(rig.whole() and all(status_at(it) == 200 for it in rig.nodes), "a good token was refused")
    if "--control" not in sys.argv:
        file.unlink()
    answers = collections.Counter(it for statuses in pool.map(statuses_at, rig.nodes) for it in statuses)
    dead = sorted(set(rig.nodes) - set(rig.up()))
print(f"a good token got {dict(answers)}, and these nodes ended: {dead}")
verdict([f"HALTED: {dead}"] * bool(dead) + ["LOCKED OUT: over a tenth of the requests failed"] * (answers[200] < 0.9 * answers.total()))
