# A handler is never told that no answer came when one did

**Problem.** `Expired` meant "no answer", yet [answered calls got it](bugs/an-answered-call-expired.md): 73 of 100 large answers that found no room, and ten calls whose attempts were under way at a former owner.

**Decision.**

- An inherited call expires no sooner than its deadline, plus its destination's time-out, plus a second. No attempt begins after the deadline, so all have ended by then. An expiry that a former owner passes on is ignored, and an answer that it passes on is kept if its handler throws.
- The answer to a call with a deadline goes to a file if memory has no room, and its call stays under way until there is some. A node's files take 256 MiB at most, and are not begun on a disk with under 512 MiB free. They are not synced, since a restart is a change of owner. Other calls are asked again, so a sale writes no file.
- `Expired.mayHaveBeenAnswered()` is true for every call in doubt. That covers what is left: a dead or slow former owner, a broken connection, full files, and an answer of over 32 KiB whose handler threw and whose repeats failed. It needs no new stored bytes.

| not chosen | why |
|---|---|
| A third kind of result, `Unknown` | Every exhaustive `switch` in a released jar would throw, and only after a fault. |
| Wait only if the takeover was recent | A successor's own attempt can outlive a passed-on `Retry-After`. One rule covers both, and deletes the wait that was kept in memory. |
| Decode from the file as a stream | It needs a second decoder. A thread decodes one body at a time, so a few uncharged MiB for each thread are enough. |

**Cost.** An inherited call that is never answered expires later by a time-out and a second. The files are written and read on the calls' threads, so a stalled disk can stall calls while memory is short. Neither cost was measured.

**Tests.** `DeadlinesTest` and `SpillTest`. The simulator's workshops get their largest answers in files, and check that no answered order is told otherwise.
