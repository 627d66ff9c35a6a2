# `backup` gave up because of a node that it could not reach

**Fixed.** It was caused by [asking other nodes who is up](backup-and-restore-died-with-their-admin-node.md), and no release had it.

**How it showed.** Found by a tester of that fix. One node owned nothing, and was cut off from the command's machine, but a third node still saw it. `backup` started over eight times and gave up.

**Cause.** The command believed the node that saw the most, and a backup needs an answer from every node that is said to be up.

**Fix.** A node that only another witness sees must also answer the command.

**Test.** `AdminPortTest.norOnAnothersIfTheCommandCannotReachIt` failed without the fix.

**Cost.** One more time-out of up to 15 s, during such a cut.

**A tester's attack, at aca0e3f2.** The first case was rerun, and the backup ended in 14 s. The change was read, and no other cut was staged.
