# `backup` and `restore` gave up when the node named in `--admin` was lost

**Fixed.** Once they have the cluster's roll, they fall back on its other nodes.

**How it showed.** Found by a tester of the operator's tools. With that one node of three killed, `backup` spent its eight attempts on its address, and `restore` left the new cluster sealed.

**The cause.** Every attempt began by asking only the flag's addresses which nodes were up.

**The fix.** `AdminPort` keeps the latest roll of the first cluster that it met, and tries those addresses after the flag's. An address that did not answer goes last. Both commands still check the cluster's id.

**The test.** `AdminPortTest.theOtherNodesStandInForTheOneThatWasNamed`, which was seen to fail without the fix.

**The cost.** When no node answers, a command tries more addresses before it says so.
