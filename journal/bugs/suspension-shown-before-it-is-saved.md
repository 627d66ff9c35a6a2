# `parked` showed a suspension that was not saved

**Mended.** A suspension, a quarantine or the end of either is listed only once its entry is durable.

**How it showed.** Found by a tester of the operator's commands. An owner had lost its followers when `suspend` came, and `parked` showed the object as suspended. The owner was killed,
the followers returned, and the object ran. A `resume` was shown too early in the same way.

**The cause.** `Quarantine` listed what it had in memory. That list is the only confirmation that an operator gets, and it passed no gate.

**The fix.** The list comes from `SavedRestrictions`, which follows the durable part of the log. The owner still acts on an order at once. Parked events were always listed from the store.

**The tests** are `aSuspensionIsListedOnlyOnceTheNextOwnerWouldFindIt` and `aSuspensionStaysListedUntilItsEndIsSaved`, in `QuarantineTest`.

**The cost.** The list and its metrics are one sync later.

**What was not done.** The list waits for no round (G3), since one shard without a majority would then hide all that its node has to say. So an owner that is cut off shows what it last saved, beside the line that
names the nodes which gave no answer.

**A tester's attack, at fd075b4.** It held. Without a majority neither a `suspend` nor a `resume` showed. With the owner killed as soon as either showed, the next owner agreed. From reading: an owner's own ten-second suspension is listed exactly as an operator's,
so an order that was lost can pass for done. That [is mended](a-brief-suspension-passed-for-an-order.md).
