# A moved record made its whole cell unreadable

**Fixed by [the one rule](035-old-code-gave-away-components.md).**

**How it showed.** A newer jar split an address into two classes, whose `code`s had different types. Old code copied one to the other's place, and the
newer jar could then neither read nor set the cell.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The unknown `code` was carried along to a place where it had another type.

**Fix.** Nothing is carried, so a value is always written with its own jar's schema. A value that was already damaged so still needs `replace`.

**Test.** `RollbackTest.oldCodeCannotMoveAComponentToWhereItHasAnotherType`. **Cost.** That of the rule.

**Review.** Its script passed on real processes, and its test fails without the rule. A record that is moved between a map's keys and its optional values waits too (`RollbackTest`).
