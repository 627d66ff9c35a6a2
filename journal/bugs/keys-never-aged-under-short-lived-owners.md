# Request keys never aged if a shard kept changing owners

**Fixed.** No key was ever forgotten early.

**How it showed.** Found by a tester of the core promises, by reading. In a unit test with a takeover every 220 s, a key was still stored after five hours, so the disk would have grown without bound.

**The cause.** An owner saved the keys' age every sixteenth of their life, which is about four minutes, and a takeover forgets what was not saved.

**The fix.** An owner that inherits keys first saves after 60 ms, then waits four times as long each time until that is 3.8 s, and then twice as long, until it is four minutes again. So about a quarter of its time counts at least, and half if it lasts.
Age is still only what some owner has seen pass on its monotonic clock. An owner that is gone before its first save adds nothing, and the next that lasts goes on from there.

**The test.** `RequestKeysTest.keysLiveAnHourAndGoAwayThoughOwnersLastOnlySoManySeconds`.

The first save was at first after 3.5 s, so keys did not age while every owner lasted less. `RequestKeysTest.andAlsoIfNoOwnerLastsOverSoManyMillis` fails with that wait. With owners of 100 ms and of 3 s, it finds the key after an hour, and gone after five.

**Owners that never reach a save.** Keys still did not age while a shard changed owners seventeen times a second. A node now remembers when it first saw a shard's saved age.
If it finds the same one at its next takeover, it counts the time since, up to a second, by its own monotonic clock (`KeyAges`).
`RequestKeysTest.andEvenIfEachOwnerIsGoneBeforeItsFirstSave` finds the key after two hours, and gone after five.

**The cost.** Up to nine more log entries of a few bytes after each change of owner, three of them in its first two seconds. Doubling from the start cost twelve, and one of those fell where a story of the simulator requires a quiet log.

**A tester's attack on the latest fix.** We repeated 901 keys, up to four minutes old, after 12 faults, and each got its first answer. We did not wait out the hour; by reading, age is still only time that an owner saw pass.

**A tester's attack, at 8d07ee8.** After kills, pauses, a drain and restarts in turn the tester repeated 3,500 keys that were at most about a minute old, and each got its first answer. The tester did not wait out the hour, so that keys now age, and never too fast, is known only by reading.
