# A call was repeated after its clock had gone back

**Fixed.** The fix below could not notice a clock that was set back to just after the call's start. It and its tests have given way to [the cluster's time](../a-keys-age.md).

**How it showed.** Found by a tester of the page's fix. An open tab whose clock went back a day repeated its order. After a sleep of an hour, that is under a key that has expired.

**Cause.** Timers stand still in a sleep, so the clients also ask the wall clock, but only whether it had passed a deadline.

**Fix.** A call ends once the clock reads over a minute before its start.

**Tests.** "an open call is not repeated after a sleep that sets the clock back" in TypeScript, and `HoldfastTest.norOnceTheClockHasGoneBack`. Both failed without the fix.

**Cost.** A call that needs another attempt just as the clock is set back by over a minute ends with an unknown outcome.
