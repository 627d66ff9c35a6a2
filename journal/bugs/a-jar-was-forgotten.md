# A jar was forgotten, and a repeat ran twice

**Fixed.** A node speaks only to a peer whose jar is in the history on its own disk.

**How it showed.** Two nodes were cut off from the coordinator. The third started a jar with a new route, and saved a payment on it, with those two as its replicas. Its disk and the coordinator were then lost.
After the rebuild and `accept-loss`, a jar with that route on another type was admitted, and the payment's repeat ran again.

**Cause.** What a jar stored reached the replicas over their links, and what it declared reached them only from the coordinator. Nothing ordered the two. A failure to save the history was also not tried again.

**Fix.** A link's handshake names the sender's jar, and the other end hangs up unless it has saved that jar (`Jars`). So every majority that confirmed a write also remembers the jar that made it.
A node tries each second to save the history, until it succeeds.

**Tests.** `UpgradeIT.aNewJarDoesNothingUntilAnotherDiskRemembersIt`, and `LinksTest.aPeerIsNotHeardUntilItsJarIsRememberedWhicheverEndDials`.

**Cost.** The handshake has one more field. A node that is cut off from the coordinator cannot speak to a peer that starts a jar which has never run, until it hears of it, so their shards may be unavailable meanwhile.

**What is left.** A replica can get a write later from a third node, without meeting the jar. If it also never hears from the coordinator, and then the coordinator and every disk that knew the jar are lost,
`accept-loss` goes on without that jar's history.

**Not taken.** A start that waits until other nodes have saved the history would not know whom to wait for, and would hold up a cluster that starts one node at a time.

**Open, from a review.** If a jar is admitted, and the coordinator is then put back with no shard's record changed, nothing stops and the history lacks the jar. By reading, a new node then refuses a peer on that jar until a node that remembers it restarts. This has no test.
