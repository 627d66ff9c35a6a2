# A node that was stopped while it rehearsed did not wait for its calls' answers

**Fixed.** It now waits up to three seconds for them, as a node that serves clients does.

**How it showed.** Found by a tester of the core promises, by reading. A node owns shards while it rehearses, and makes their calls. On SIGTERM it handed the shards over and left at once, so the new owners had to ask again, which a slow service may answer too late for a timer.

**The cause.** The wait was in the branch that drains the clients' port, which is opened only after the rehearsal.

**The test.** `RehearsalIT.andWaitsForTheAnswersToItsCalls`.

**The cost.** Such a stop takes up to three seconds longer.

**A tester's attack, at fd075b4.** It held in two runs: SIGTERM to a rehearsing owner with 21 charges under way, a provider that takes 2 s, and 8 s to repeat. It left after 1.9 s, all 21 were paid, and the rehearsal's folder was gone.
