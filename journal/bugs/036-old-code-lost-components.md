# Old code lost components silently

**Fixed by [the one rule](035-old-code-gave-away-components.md).**

**How it showed.** Old code marked a task as done, answered 204, and its note was gone: in another cell, under another key, in a message, beside the
old task in a list, and after `remove` and `put`.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A record that was rebuilt and stored elsewhere had no link to the one that was read.

**Fix.** Old code cannot read such a task, so it cannot rebuild it.

**Test.** `RollbackTest.oldCodeNeitherMovesNorRewritesWhatItDoesNotKnowAllOf`. **Cost.** That of the rule.

**Review.** `remove` and `clear` did not look at the value, so old code that removed a task unread and put it back from its request still lost the note, with a 204.
Both now wait, as `put` does (`RollbackTest.oldCodeRemovesNothingThatItDoesNotKnowAllOfEvenUnread`). That costs a read of the value, in objects that another version has written, and
a removal waits after a rollback. So that a value with a retired constant can still go, it now counts as retired and is kept. `replace` and `delete` do not wait: their meaning is that nothing of the old value is wanted.
