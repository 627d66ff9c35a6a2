# A rename to a name that was once retired was misread

**Fixed.** A retired name never returns.

**How it showed.** `price` became `newPrice`, and later `price` again. A price of 5000 read as 0 in one object, and as an old 100 in another.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The retirement excused the returning name, so the jar seemed only to have lost a component.

**Fix.** The check at start refuses a component that an earlier jar has retired. Under [the one rule](035-old-code-gave-away-components.md), a read also refuses a value whose
schema has retired one of the reader's components.

**Test.** `SchemaChangeTest.aRetiredNameNeverReturns`. **Cost.** The name is spent, though `@StoredAs` lets the Java name be used again.

**Review.** The same bug was left for cells and maps: after `price` had become `newPrice`, a jar that went back to `price` was admitted without a word, and read the old value.
The history now notes each cell or map that a jar gives up, and taking one back while losing another is refused as a possible rename
(`SchemaHistoryTest.aCellIsNotRenamedToANameThatAnEarlierJarGaveUp`). The very jar that ran before is still admitted, and reads what it stored itself.
