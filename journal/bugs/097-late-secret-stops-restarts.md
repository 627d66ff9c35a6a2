# A secret or a jar that was late stopped all restarts

**Fixed.** A missing jar, or a secret's file that cannot be read, ends the command with status 1, which systemd tries again.

**How it showed.** Both gave status 2, which stands for a bad flag. A node that started a moment before its volume was mounted stayed down.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** `ApplicationOptions` reported a file that could not be read as a mistake in its flag.

**Test.** `CommandsTest.aFileThatMayYetAppearIsExplainedWithAStatusThatIsTriedAgain`. It took over the row for a missing jar, which had expected status 2.

**Cost.** A misspelt path is tried again and again, with its reason in the log each time. A `--config` file that cannot be read is still status 2, since it holds the flags themselves.
