# `parked` listed an owner's brief suspension as if it were an operator's

**Fixed.** It is now listed as `briefly_suspended`.

**How it showed.** Found by a tester of the operator's tools, by reading. An operator suspends a stuck object, and the order is lost with its owner. If an owner has itself suspended the object, `parked` says `suspended`, and that is the only confirmation there is. Ten seconds later the object runs.

**The cause.** The log told the two apart, and `SavedRestrictions` gave them one name.

**The test.** `QuarantineTest.anOwnersBriefSuspensionDoesNotPassForAnOperatorsOrder` was seen to fail without the fix. Two older tests there expected the shared name, and now expect the new one.

**The cost.** `GET /parked` has one more word for a state. Nodes send it as text, so no format has changed. The metric `suspended_objects` still counts both.

**A tester's attack, at ea777e01.** Blocked requests got nine objects listed as briefly suspended, also by the command of 50b9371e, and the metric counted them; an operator's order for one of them was listed as suspended and outlasted a kill of its owner, while the others ended.
