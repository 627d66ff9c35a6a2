# Some shapes still switched the checks of JSON off

**Mended for the values below.** [The first file](blank-text-was-read-as-null.md) has the tester's other cases.

**How it showed.** Blank text was null under a shape that is not text, such as `BINARY` on a `UUID` or `SCALAR` on a `Currency`. A `Byte` with the shape `STRING` read 200 as -56.

**Found by** a tester of [the fix for formats](blank-text-was-read-as-null.md), on real processes at d6ab838. It was a gap in that fix, and fd075b4 had it too.

**Cause.** `StrictScalars` dropped its check altogether under such a shape.

**Fix.** It keeps the checks for blank text and for a byte's range under any shape.

**Test.** `JsonFormatsTest.anyOtherIsRefused`.

**Cost.** Such bodies, which were accepted, now get 400.
