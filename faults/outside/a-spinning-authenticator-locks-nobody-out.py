#!/usr/bin/env python3
"""A node whose authenticator has been made to spin must serve its clients again, or else say that it is not ready.

A client with a bad token sends a request every two seconds for 160 s, without waiting for the answers, and then leaves.
Within 20 s the node must serve good tokens, or fail /health/ready. A node that ends itself is started again, as its unit would.
Such calls are stopped after half a minute, so they never add up. It therefore does the same with a token whose calls nothing can stop,
until more of them have begun than a node keeps threads for. Good tokens that the node has never seen must be served too.
It exits with 0 if the promise held, 1 if it broke, and 2 if it cannot tell.
"""
import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "open/slow"))
from staging.rig import Rig, staged, verdict, within  # noqa: E402
from staging.versions import jar  # noqa: E402

REQUESTS, GAP_SECONDS, PROBES, STUCK_CALLS = 80, 2, 8, 70
# Like a regular expression that backtracks, it ignores interrupts. It naps only to spare the machine.
APPLICATION = """
public void define(Definition app) {
  app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.ok(1));
  app.authenticator(knock -> {
    var token = knock.header("Authorization");
    while (token.orElse("").equals("evil")) { Thread.interrupted(); java.util.concurrent.locks.LockSupport.parkNanos(50_000_000); }
    if (token.orElse("").equals("stuck")) { new java.util.concurrent.Semaphore(0).acquireUninterruptibly(); }
    return token.filter(it -> it.startsWith("good"));
  });
}
"""


def status_with(token: str, timeout: int) -> int:
    return rig.ask("n1", "GET", "/things/a", headers={"Authorization": token}, timeout=timeout)[0]


def serves_good_tokens() -> bool:
    return all(status_with(token, 5) == 200 for _ in range(PROBES) for token in ("good", f"good{time.monotonic_ns()}"))


def is_ready() -> bool:
    return rig.ask("n1", "GET", "/health/ready", kind="admin")[0] == 200


# Four processors give it one HTTP thread.
with Rig(jar(APPLICATION), 26140, "--jvm-option=-XX:ActiveProcessorCount=4", heap="256m") as rig, ThreadPoolExecutor(REQUESTS) as pool:
    staged(serves_good_tokens(), "a good token was refused")
    attempts, deaths = [], 0
    for _ in range(REQUESTS):
        attempts.append(pool.submit(status_with, "evil", 15))
        time.sleep(GAP_SECONDS)
        if "n1" not in rig.up():
            deaths += 1
            rig.restart("n1")
    is_well = within(20, lambda: serves_good_tokens() or not is_ready(), 1)
    answers = collections.Counter(it.result() for it in attempts)
    print(f"the bad token got {dict(answers)}, and the node ended {deaths} times")
    staged(not answers[200], "the bad token was admitted")
    stuck = 0
    while is_well and stuck < STUCK_CALLS and "n1" in rig.up():
        stuck += status_with("stuck", 15) != 429
    print(f"{stuck} calls stuck, and the node", "runs" if "n1" in rig.up() else "ended")
    if "n1" not in rig.up():
        rig.restart("n1")
    is_well = is_well and within(20, lambda: serves_good_tokens() or not is_ready(), 1)
verdict([] if is_well else ["LOCKED OUT: the node refuses its clients for good, and says that it is ready"])
