# `backup` and `restore` gave up when the node named in `--admin` was lost

**Fixed.** Once they have the cluster's roll, they fall back on its other nodes.

**How it showed.** Found by a tester of the operator's tools. With that one node of three killed, `backup` spent its eight attempts on its address, and `restore` left the new cluster sealed.

**The cause.** Every attempt began by asking only the flag's addresses which nodes were up.

**The fix.** `AdminPort` keeps the latest roll of the first cluster that it met, and tries those addresses after the flag's. An address that did not answer goes last. Both commands still check the cluster's id.

**The test.** `AdminPortTest.theOtherNodesStandInForTheOneThatWasNamed`, which was seen to fail without the fix.

**The cost.** When no node answers, a command tries more addresses before it says so.

**What is open.** If the named node is cut off from its peers but still answers, the command believes it that nobody else is up, and `restore` gives up after two minutes. Naming another node works. No fix has been tried; the command could ask the nodes that are said to be down.
`AdminPortTest.alsoIfItIsCutOffFromThemAndTakesThemForDown` is expected to fail.

**A tester's attack, at 32e6737.** The original script passes, and so do a backup whose named node is killed and restarted or paused and a restore whose named node is paused, but a restore whose named node is cut off from its peers still gives up after two minutes, in 2 of 2 runs.
