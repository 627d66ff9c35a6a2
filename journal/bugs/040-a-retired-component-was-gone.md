# A retired component was gone after a rollback

**Fixed: it is never misread, and never gone. It does not come back by itself.**

**How it showed.** A jar retired `discount` and changed a line of a list. After a rollback, a discount of 5000 read as 0.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A write dropped a retired component wherever it could not tell which record that belonged to.

**Fix.** Under [the one rule](035-old-code-gave-away-components.md), the old jar waits rather than read a value of the retiring jar. And before the retiring jar overwrites or removes
a value that holds the component, it copies the whole value to `name#retired`, in the same entry. That is an ordinary cell or map, so backups have it, and a
later jar can declare it with the earlier record and put the data where its author knows that it belongs.

**Tests.** `RollbackTest.whatARetiredComponentHeldIsKeptWhenItsValueIsOverwrittenOrRemoved` and `aValueThatIsKeptNeverTakesThePlaceOfAnother`.

**Cost.** After a rollback across a retirement, every value that the newer jar wrote gets 503. Each value that held the component stays on disk once more,
until it is cleared or its object is deleted. Copies that do not fit into the turn's entry are [saved before it](a-large-value-with-a-retired-component.md).
A retired component of a message is not kept once the message is handled.

A jar from before the component [waits too](an-older-jar-erased-a-retirement.md).

**Not taken.** Putting the component back into the new value is the guess that gave Bob Alice's card. Refusing the write would [stop writes for good](038-a-removal-stopped-writes.md).

**Review.** The copies first went to `name.retired`, which is a name that an application may already have: a player who was removed from `players` turned up in its own `players.retired`.
No other name may have a `#` (`RollbackTest.aValueThatIsKeptNeverTurnsUpInAnAuthorsOwnMap`).
