#!/usr/bin/env python3
"""Throughout deploys and a rollback under load, the JDK's own code must give each jar the zone and locale that it has set, or else the host's.

Each answer says what was found in a turn, the authenticator, the common pool, a thread of the jar's and a virtual one.
"""
import collections
import random
import threading

from staging.rig import staged, verdict
from staging.shops import Shops, shop

MORE = """static String here() { return Clock.systemDefaultZone().getZone().getRules().getOffset(Instant.EPOCH) + String.format("/%.1f", 0.5)
    + "/" + new java.text.SimpleDateFormat("MMMM H").format(new Date(0)); }
  static final java.util.concurrent.Executor OWN = java.util.concurrent.Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  static String on(java.util.concurrent.Executor where) { return java.util.concurrent.CompletableFuture.supplyAsync(App::here, where).join(); }"""
SEE = """note = String.join("|", here(), on(java.util.concurrent.ForkJoinPool.commonPool()), on(OWN), on(Thread::startVirtualThread),
  r.caller().orElseThrow());"""
GUARD = 'app.authenticator(_ -> Optional.of("/*NAME*/=" + here()));'
SETS = {
    "a": 'TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); Locale.setDefault(Locale.GERMANY);',
    "b": "",
    "c": 'TimeZone.setDefault(TimeZone.getTimeZone("GMT+3")); Locale.setDefault(Locale.FRANCE);',
}
DUE = {"a": "+09:00/0,5/Januar 9", "b": "Z/0.5/January 0", "c": "+03:00/0,5/janvier 3"}
JARS = {name: shop(name, MORE=MORE, SEE=SEE, DEFINE=sets + GUARD.replace("/*NAME*/", name)) for name, sets in SETS.items()}
seen: collections.Counter[tuple[str, str]] = collections.Counter()
done = threading.Event()


def read() -> None:
    while not done.wait(0.01):
        status, body = rig.ask(random.choice(list(rig.nodes)), "GET", f"/tills/t{random.randrange(50)}")
        seen[(body["jar"], body["note"]) if status == 200 else ("", str(status))] += 1


def is_right(name: str, note: str) -> bool:
    *found, caller = note.split("|")
    return bool(name) and set(found) == {DUE[name]} and caller[2:] == DUE[caller[0]]


with Shops(JARS["a"]) as rig:
    staged(rig.whole(), "the cluster is not whole")
    readers = [threading.Thread(target=read, daemon=True) for _ in range(4)]
    for reader in readers:
        reader.start()
    for word in JARS["b"], JARS["c"], "--rollback", JARS["a"]:
        staged(rig.deploy(word) == 0, "a deploy did not pass")
    done.set()
    for reader in readers:
        reader.join()
print(seen.total(), "answers")
verdict([f"WRONG: {count} answers of {name} say {note}" for (name, note), count in seen.items() if not is_right(name, note)])
