# A map with equal keys was accepted, and could never be read

**Fixed.** It is refused as it is stored.

**How it showed.** An `IdentityHashMap` with two equal keys was stored, and every read threw. **Cause.** Only the reader compared the keys.

**Found by** the search for broken promises at fbaa771, which reproduced it in a unit test.

**Fix.** [Each value is read back](047-a-constructor-changed-its-value-again.md) before it is accepted.

**Test.** `CodecTest.aMapWithEqualKeysIsRefused`. **Cost.** That of reading back.

**Review.** Its test fails without the fix, and such a map within a list is refused too.
