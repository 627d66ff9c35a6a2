# A registration that landed late could make a sound disk pass for an old copy

**Fixed.** A disk notes the very number that each attempt to register proposes (D9).

**How it showed.** Found by a review, and again by a tester of the core promises, both by reading. A node is killed with its registration on the way. Its successor reads the count, the registration lands, and the successor dies before its first checkpoint.
The third run took its disk for an old copy, and had no vote until it was refilled.

**The cause.** The successor noted the number that it expected from its first read, and was then given a higher one.

**The fix.** `Registry.register` tells the disk the number before each attempt. The write is conditional on what that attempt read, so no other number can be counted. An old copy still keeps its old note.

**The test.** `JoiningTest.aDiskNotesTheRunThatIsCountedThoughAKilledRunsRegistrationLandsFirst`.

**The cost.** One more synced write of a small file if an attempt is repeated.

**A tester's attack on the latest fix.** We killed nodes 30 times within a second of connecting or registering, about half of the time with the coordinator paused. No disk was taken for old, but we cannot tell whether any registration landed late.
