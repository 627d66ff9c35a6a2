# After a slow load, a watcher's first map showed an overdue hold

**Fixed.** It was found at 2d95dd09 by an independent record of clients' requests, while reading how a turn gets its time.

**How it showed.** Twelve shows each had an open hold, and were not in memory after a restart. Payments were off, so nothing was in doubt. The store's reads stalled as the holds came due.
Watchers connected two seconds after that time. Five of twelve, and in a second run all twelve, got a first map with the seat still held. With sound disks none did. That breaks P22, P35 and P126.

**Cause,** by reading. `TurnRunner.runBatch` reads the wall clock, then loads the object, and only then takes an entry from the mailbox. A watcher's probe is urgent, so it is taken first, though it came seconds after that reading.
By the old time no timer is late, so the probe vouches for a view that has yet to see the expiry.

**Its kind.** A worker that loses its core between the reading and the taking would let a plain request pass a late timer too, and give a write a timer that is early. That was not staged.

**What failed to show it.** With two shows in the store, their rows lay in blocks that the start had read already. A stall of every read, and not only the store's, brought on a takeover. A crowd's reads get 429 from an object that is stuck.

**Test.** [a-slow-load-shows-an-overdue-hold.py](../../faults/outside/mended/a-slow-load-shows-an-overdue-hold.py).

## The fix

No turn is dated before its event came. If the entry that a worker takes was posted after its last reading of the clock, it puts that back, and reads the clock again. That covers the whole kind.
`SlowLoadTest` fails without it. A first form of that test used a plain read, and passed on the old code: only an urgent event can be the first that is taken after a load.

**Cost.** One comparison for each turn, and a second pick for an event that arrives within those few instructions.
