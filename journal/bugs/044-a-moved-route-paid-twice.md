# A route that was moved with app.retired paid twice

**Fixed.** Nothing excuses a route that takes a change to another object, so a move needs a new path.

**How it showed.** One key ran twice across the upgrade, and another across the rollback.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**Cause.** `app.retired` took the author's word that no repeat would come. The history then held routes that disagreed, and one could hide another
that it had never run beside.

**Fix.** `ChangingRoute` ignores `retired`. All admitted jars now agree on each request's type, so their routes can be taken together, and no table for each jar is needed.

**Tests.** `SchemaHistoryTest.aChangingRouteKeepsItsTypeEvenIfItIsRetired` and `allJarsThatAreAdmittedTakeARequestToTheSameType`.

**Cost.** A path that has taken changes to one type can never take them to another. Where an earlier build admitted such a move, both jars still start, and
the next needs a new path.

**Review.** Its script passed on real processes, and both tests fail if `retired` excuses a route. The one way round it that was found is [a jar that was forgotten](a-jar-was-forgotten.md).
