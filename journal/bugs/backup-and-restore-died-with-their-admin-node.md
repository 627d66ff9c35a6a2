# `backup` and `restore` gave up when the node named in `--admin` was lost

**Fixed.** Once they have the cluster's roll, they fall back on its other nodes.

**How it showed.** Found by a tester of the operator's tools. With that one node of three killed, `backup` spent its eight attempts on its address, and `restore` left the new cluster sealed.

**The cause.** Every attempt began by asking only the flag's addresses which nodes were up.

**The fix.** `AdminPort` keeps the latest roll of the first cluster that it met, and tries those addresses after the flag's. An address that did not answer goes last. Both commands still check the cluster's id.

**The test.** `AdminPortTest.theOtherNodesStandInForTheOneThatWasNamed`, which was seen to fail without the fix.

**The cost.** When no node answers, a command tries more addresses before it says so.

**A node that was cut off was still believed.** A tester of that fix found that `restore` gave up after two minutes if the named node answered, but took its peers for down.
If the named node sees some node down, the command now asks others, and believes the one that sees the most. It asks two that are up, or all if no majority is said to be up. Views are not merged, since a node that is cut off may still claim shards.
`AdminPortTest.alsoIfItIsCutOffFromThemAndTakesThemForDown` and `orFromOnlyOneOfThem` fail without that. It costs two more censuses while a node is down, and a time-out of 15 s when most machines are really dead.

**A tester's attack, at 32e6737.** The original script passes, and so do a backup whose named node is killed and restarted or paused and a restore whose named node is paused, but a restore whose named node is cut off from its peers still gives up after two minutes, in 2 of 2 runs.

**A tester's attack, at ea777e01.** A restore whose named node was cut off ended in 5 s with equal data, but a backup gave up in 2 of 2 runs when a node that owned nothing was cut off from the command's machine and still seen by a third node, where 50b9371e took the backup in 3 s.
