# Two drains at once left too few nodes

**Fixed.** The coordinator counts the nodes that would be left in the same transaction that marks one as draining.

**How it showed.** Two of four nodes were drained at the same moment, through different nodes. Both orders were accepted, and both commands waited for ever.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Each order counted in its own census, and then wrote without a condition.

**Fix.** `Registry.drain` reads the registrations afresh, and its write checks the versions of those that it counted on. We did not choose to write, count again and undo: both orders could then be refused, and a crash would leave both standing.

**Test.** `JoiningTest.ofTwoDrainsAtOnceOnlyOneIsAcceptedIfBothWouldLeaveTooFewNodes`.

**Cost.** None. Repeating an order that stands now succeeds even if other nodes have since gone down.
