# Old code lost components silently

**Fixed by [the one rule](035-old-code-gave-away-components.md).**

**How it showed.** Old code marked a task as done, answered 204, and its note was gone: in another cell, under another key, in a message, beside the
old task in a list, and after `remove` and `put`.

**Cause.** A record that was rebuilt and stored elsewhere had no link to the one that was read.

**Fix.** Old code cannot read such a task, so it cannot rebuild it.

**Test.** `RollbackTest.oldCodeNeitherMovesNorRewritesWhatItDoesNotKnowAllOf`. **Cost.** That of the rule.
