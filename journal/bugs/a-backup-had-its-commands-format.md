# A backup got the format of the command's build, and not of the nodes'

**Fixed.** The command names its format when it begins a backup, and a node refuses any but its own, in words.

**How it showed.** Found by a tester of the operator's tools. An earlier build's `backup` labelled upgraded nodes' rows as format 3, which the earlier build then agreed to restore. The other way round, the command exited with 2 and blamed a flag.

**The cause.** Neither side said which format it meant, and an answer with a field missing was an `IllegalArgumentException`.

**The fix.** The check is the node's, because an earlier command would ignore anything new in an answer. Earlier nodes do not check, but their `GET /cluster` lacks `takesClients`, and the command now exits with 1 and says that the builds differ.

**The tests.** `BackupIT.aCommandThatWouldLabelTheBackupWithAnotherFormatIsRefused` and `AdminPortTest.anAnswerOfAnotherBuildIsNotBlamedOnAFlag`. Both were seen to fail without the fix.

**The cost.** `PUT /backups/ID` needs a body, so every earlier command is refused, even one of format 4. The backup's own format is unchanged.

**A tester's attack, at 32e6737.** The original script passes against 59f0a8b, and with fd075b4d each build's `backup` refuses the other's nodes with status 1 and a reason, although the old command first spends its eight attempts.
