# A backup's folder was unreadable, or its error named no cause

**Fixed.** Independent tests found these: one that staged public reports, and one that took the release into production by its documents.

| what showed | cause | fix |
|---|---|---|
| With the place at a volume's root, commands ended with a bare `AccessDeniedException` | They looked for a marker in `lost+found` | A folder that may not be entered is passed over, unless it is named like a cluster |
| A marker that was typed as the manual says, with CRLF or no last line end, was "damaged, or of a later release" | One pattern matched the whole file | Lines are read one by one, and an error names the line |
| `status` gave only a path for a folder that a node may not write | That is all of the JDK's message | It says "Permission denied" |

Passing over every folder that is not named like a cluster would have been shorter, but a copy that an operator has renamed works today.

**Tests.** `ClusterFolderTest`. Tests may run as root, so only the first case, which drops that right, shows the last row. It passes.

**Cost.** None.
