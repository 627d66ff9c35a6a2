# An admin token that left unseen came back

**Fixed.** A token holds for at most half a minute after the node last read it in the file.

**Found by** [an independent test of the guards](../trying-the-guards-and-the-changed-judges.md), on real nodes.

**How it showed.** A token was replaced while nobody used the admin port. It got 200 again when the file was next emptied. So did a removed one after any change in its folder, for up to 30 s each time.

**Cause.** So that a rewrite shuts nobody out, an unusable file leaves the last tokens in force for half a minute. But the file was read only for a request, so those could be of any age. And the half minute began at the last change of the file or its folder, so each change renewed it.

**Fix.** A node reads the file four times a second, and counts the half minute from its last good read, on a clock that cannot be set (`AdminTokens`). The dates of files no longer matter.

**Cost.** Four small reads a second on the admin port's thread, with TLS only.

**Limit.** If a file is replaced and spoiled between two reads, the node sees one failed rewrite.

**Tests.** The last three of `AdminTokensTest`, and [the script](../../faults/outside/mended/an-admin-token-that-left-unseen-comes-back.py).
`oneThatStaysSoAdmitsNobodyUntilItIsMended` set a file's date back. It now moves the clock on, and checks both sides of the limit.
