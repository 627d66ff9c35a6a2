# The Java client wrote to another cluster

**Fixed.** The map names its cluster, the client sends that name with every call and watch, and any other cluster answers an unmarked 503.

**How it showed.** A node left, and a node of another cluster got its address. An idle client used its old map, and reported a success that its own
cluster never saw.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Nothing in a request or a map said which cluster it was of.

**Fix.** `Doorstep` checks `Holdfast-Cluster` before the authenticator is asked. The client never takes a map of another cluster. The address may also
pass to a server that is no node at all. Its 2xx has no mark, and its error is not believed unless it names the cluster in `Holdfast-Answered-By`, as a node's does.

**Test.** `GuideTest.aChangeDoesNotGoToAnotherClusterThatHasTheOwnersAddress`, the test after it, and
`GatewayTest.aRequestForAnotherClusterIsNeitherRunNorSettled`.

**Cost.** A cluster that is restored, or made anew, at the same addresses is another cluster, and running Java clients get `wrong_cluster` until they
are built anew. We chose that over following the seeds, whose addresses can change hands too. A client without a map learns its cluster from [a greeting](clients-began-without-knowing-their-cluster.md).

**Review.** The outside script passes. We read it for a mapped address that is used before its cluster's id, and for a map of another cluster that replaces the first, and found neither.

A second review gave the owner's address to a server whose errors have a `code`, as many do. Its 404 passed for the answer to a read. The client then asked for all three fields of a node's error
(`GuideTest.notEvenIfThatServersErrorsHaveACodeToo`).

That still let a server with the very same form answer a read or end a watch, and any WebSocket server feed one. So the form no longer counts. A node names its cluster in each error to a request that named it,
in a header of another name, so that an echo does not pass. A watch at an address from the map also needs the subprotocol `holdfast`.
The tests are `GuideTest.notEvenIfItCopiesANodesError`, the one after it, and `GatewayTest.anErrorNamesTheClusterToThoseWhoHaveNamedIt`.
Against nodes of an earlier build, this client takes errors and watches only from the addresses that it was given. None of this stops a server that means to pass for a node, which takes TLS.

**A tester's attack on the latest fix.** Against real nodes, with the seed up and then dead, the Java client still believed their 401, 404 and 409, and its watches opened or ended as they should. A server at a dead node's address, which copied a node's final 404 and echoed the cluster's header, was asked 28 times and never believed.
