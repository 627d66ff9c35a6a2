# A drop deleted a timer's namesake

**Conclusion.** A timer is listed under a name of visible ASCII. Any other character, a backslash, and a space at the end are written as in Java, such as `\u0020`.

**How it showed.** A review found it, in a unit test. Timers called `"a"` and `"a "` were parked. Dropping the second by its listed name deleted the first, which never fired.

**Cause.** The admin port strips the name that it is given, and UTF-8 turns half a surrogate pair into `?`. A table does not show a space at the end either.

**Fix.** `TimerId` escapes the name in the timer's label.

**Test.** `ParkingTest.aDropByTheListedNameDeletesNoNamesake`.

**Cost.** Names outside ASCII are harder to read. A notice that an earlier build wrote for such a name keeps its old key: it can be retried, but stays listed until then if its timer is cancelled.
