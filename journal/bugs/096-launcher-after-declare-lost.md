# `cluster` could not come back after `declare-lost`

**Fixed.** The launcher leaves out the nodes that were declared lost, says so, and does not list them in `cluster.json`.

**How it showed.** The barred node was started, was refused and exited. The launcher took that for a failed start, and stopped the healthy nodes.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Test.** `ClusterCommandIT.aClusterComesBackWithoutANodeThatWasDeclaredLost`.

**Cost.** On a folder that has data, the nodes now start after the coordinator has answered, and no longer beside it.

**Without the fix.** With the barred node started again, the test failed, because that node was refused and the cluster never became ready.
