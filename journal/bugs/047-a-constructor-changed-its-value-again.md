# A record's constructor changed its value again at each read

**Fixed.** A value that would not read back the same is refused as it is stored.

**How it showed.** A record that escapes its text read back `&amp;amp;`. **Cause.** Every read runs the constructor again.

**Found by** the search for broken promises at fbaa771, which reproduced it in a unit test.

**Fix.** `Codec.encode` decodes what it wrote, and encodes that. If the bytes differ it compares the contents, since a constructor may reorder a map.

**Tests.** `CodecTest.aValueThatItsConstructorWouldChangeAgainIsRefused`, and `aConstructorMayTidyItsComponentsAndReorderAMap` for what must still pass.

**Cost.** Each record that is stored, sent or published is encoded twice and decoded once, on the hot path too. Encoding a record of five components went from about 140 to 390 ns
of CPU, in a loop on a busy machine; the benchmarks have not been run since. A constructor
that is changed by a later jar is not checked against older values.

**Review.** Its test fails without the fix. These were refused too: such a record deep in a list of maps, an accessor that changes its value, a constructor that reverses a list or reads the clock,
and a list that was emptied after its constructor had checked it. Sorted maps, NaN, -0.0 and half a surrogate pair were accepted, and read back the same.
