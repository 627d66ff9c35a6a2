# The history of schemas filled up

**Fixed.** The history keeps only the latest version of each declaration.

**How it showed.** By reading, and then in a test of its size. **Cause.** Every version of every declaration was kept whole, and at 900 kB every changed jar is refused for good. Thirty
declarations that share a record of 1 kB would get there in thirty changes of that record.

**Found by** reading the code at fbaa771, as one of [the suspicions](suspicions.md).

**Fix.** A version is forgotten once a later one may follow it. That is sound only if the rule is transitive, so a name that is `@Retired` must now stay so in every later jar. That was
already demanded wherever an earlier jar had used the name.

**Tests.** `SchemaHistoryTest.theHistoryKeepsOnlyTheLatestVersionOfADeclaration`. `SchemaFamiliesTest` checks that the rule is transitive, for all of its histories.

**Cost.** A name that was retired by mistake must stay in the annotation. Each changed jar still adds 25 bytes, which leaves room for over 30,000 of them.
