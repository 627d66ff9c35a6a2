# A node with a backup took 7.8 s to stop

**Fixed.**

**How it showed.** A check of clients' records sent SIGTERM to a node that could not reach its peers. The promise is 7 s.

**Cause.** It waited 1.5 s for its uploads, and then the whole time for a handover and for its requests.

**Fix.** The wait for the uploads comes out of the handover's 3 s.

**Test.** None in the repository, since it would be a timed one. The tester's script passes.
