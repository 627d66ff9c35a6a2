# Putting the next jar in place failed requests

**How it showed.** An independent test of upgrades copied the next jar over `--app` before the restarts. Routes not yet used gave 500, which stayed under the requests' keys. With `mv`, old code read the new jar's services.

**Cause.** Classes and resources were read on first use from the operator's own file.

**Fix.** `ApplicationJar` copies the jar and its libraries to a private temporary folder, and loads and names only that copy. The folder is touched hourly against cleaners, and the next process deletes a dead one's.
A copy in memory was rejected, since libraries expect `jar:` URLs.

**Cost and limits.** One copy on disk for each node. A `Class-Path` folder around the jar, such as `./`, may hold a node's data, so it is read in place and left out of the digest. Deleting the copy under a running node still breaks it.

**Test.** `ApplicationJarTest.aJarThatIsCopiedOverTheRunningOneChangesNothing`.
