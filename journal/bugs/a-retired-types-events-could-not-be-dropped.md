# The parked events of a retired type could not be dropped

**Fixed.** The operator's commands accept a type that the jar names as retired.

**How it showed.** Found by a tester of the operator's tools, who followed the runbook. The timer of a retired type was parked, and `parked --drop` said that there was no such type. So `status` stayed at 5 for good. Nothing was lost.

**The cause.** `Inspector` knew only the types that the jar still has. A type that the asked node's jar merely lacks is still refused, as a misspelling would be.

**The test.** `UpgradeIT.anOperatorMayDropTheEventsOfARetiredType` was seen to fail without the fix. **The cost:** none.

**A tester's attack, at ea777e01.** Objects of a retired type were inspected, suspended, resumed, retried and had a timer dropped on real nodes, and the jar was then rolled back; only the named event went, no node stopped, and a misspelt type was refused.
