# Request keys never aged if a shard kept changing owners

**Fixed** for owners that last four seconds or more. No key was ever forgotten early.

**How it showed.** Found by a tester of the core promises, by reading. In a unit test with a takeover every 220 s, a key was still stored after five hours, so the disk would have grown without bound.

**The cause.** An owner saved the keys' age every sixteenth of their life, which is about four minutes, and a takeover forgets what was not saved.

**The fix.** An owner that inherits keys first saves after about four seconds, and doubles its wait until that is four minutes again. So about half of its time counts, at least.
Age is still only what some owner has seen pass on its monotonic clock. An owner that is gone before its first save adds nothing, and the next that lasts goes on from there.

**The test.** `RequestKeysTest.keysLiveAnHourAndGoAwayThoughOwnersLastOnlySoManySeconds`.

**What remains.** Keys do not age while every owner lasts under 3.5 s. `RequestKeysTest.andAlsoIfNoOwnerLastsOverThreeSeconds` shows that, and is expected to fail.

**The cost.** Up to six more log entries of a few bytes after each change of owner.

**A tester's attack on the latest fix.** We repeated 901 keys, up to four minutes old, after 12 faults, and each got its first answer. We did not wait out the hour; by reading, age is still only time that an owner saw pass.
