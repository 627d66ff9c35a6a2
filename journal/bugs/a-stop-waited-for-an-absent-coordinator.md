# A stopping node waited for an absent coordinator

**Fixed.** Nothing was lost.

**How it showed.** In two outside records of a sale (seeds 7108102 and 9113102), a node that got SIGTERM while the coordinator was out of reach took 8.3 and 8.4 s to exit. The manual says seven.

**Cause.** By reading, it waited 3 s in vain to hand over, and 3 s for its calls. It then waited 2 s more to end a session that it could not reach.

**Fix.** It waits for that only while it is connected. That costs nothing, since such a session is left to expire anyway.

**Test.** `EnsembleConnectionTest.closingDoesNotWaitForAnEnsembleThatIsOutOfReach` fails without the fix. The first of those seeds then passed.
