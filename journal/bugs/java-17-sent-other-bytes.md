# The Java client sent other bytes on 17 than on 25

**Fixed.** A repeat from the other Java got `key_reused`, and ended in `OutcomeUnknown`. Nothing ran twice.

**Found by** an independent test of the clients, which sent 199 values from both.

**The causes.** The views of a `LinkedHashMap` have a sequenced type only from Java 21, so on 17 they were sorted, and the handler got them in the wrong order. And Java 19 changed how floats and doubles are spelt.

**The fix.** Those views count as ordered. Numbers are spelt by Jackson's own writer, which agrees with Java 25: as values, and also as keys, as strings by `@JsonFormat`, and in a path or a query.

**The test.** `OldestJavaTest` runs one program on both, with 2,000 random numbers in each form.

**The cost.** On 17 and 18, such a body has other bytes than the last release's client sent. So a repeat across that upgrade ends in `OutcomeUnknown`. On later Javas nothing changes.

**Not covered.** Text that an author's own code makes, such as the `toString` of a record that is a key.
