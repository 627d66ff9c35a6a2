# A second process under a node's name stranded the real node

The second process is now refused while the first has a session with the coordinator. A node that is displaced all the same halts.

**How it showed.** A process with another folder was started under a running node's name, and stopped again. The real node answered 503 for good, and `status` showed it as up.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Any process could register a later run of a name. Peers ignore earlier runs (D1), and nothing told the earlier one.

**The fix.** An applicant with another disk or another peer address waits until the last run's session has ended, and is refused after 18 s (`Registry`).
Each run also watches its own registration, and halts when a later run appears there (`NamesakeWatch`). That can still happen while it is paused or cut off from the coordinator.

**The tests** are in `JoiningTest`: `aSecondProcessIsRefusedWhileTheFirstHasItsSession`, `aNewDiskIsAdmittedOnceTheLastRunsSessionHasEnded` and `aRunIsToldWhenALaterOneHasTakenItsName`.

**The cost.** A node that comes back at once after a crash, with a new disk or a new address, waits some 6 s for its old session to expire. An ordinary restart does not wait.
If a supervisor keeps starting the second process, that one gets the name when the real node is next down, and the real node is refused until the second is stopped.

**Review.** We ran the case that first showed it again, and it held. Reading the fix found no way round it.
