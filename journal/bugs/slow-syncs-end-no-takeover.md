# No takeover ends while a majority's syncs are slow

**Open.** No fix has been tried.

**How it showed.** Both followers took 2.6 s a sync, and writes were still confirmed. Once the owner was killed, every write got 503 for the 70 s watched, while the epoch went from 3 to 26.

**Found by** an independent test of the core, at 965d927b.

**Cause, by reading.** `Candidate.tick` abandons a claim after a fixed 2.4 s, and each new epoch needs new syncs. The limit should grow with each abandoned claim.

**Test.** [Its script](../../faults/outside/open/slow/slow-syncs-end-no-takeover.py) is expected to fail.
