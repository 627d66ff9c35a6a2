# `status` showed a node's name as its machine

**Fixed.** Found by the author of [placement by machine](../placement-by-machine.md), in a trial upgrade from 0.1.0.

**Cause.** A node whose machine is unknown counts as having its own, which was named after it. So is a machine that an operator has called that.

**Fix.** The stand-in begins with `?`, which no name may hold, and the admin port gives null for it. Hiding every machine that is named like its node would have hidden true ones.

**Cost.** No stored form changes. A node of 2d95dd09 that reads such a stand-in shows it as `?n1`.

**Test.** `ClusterHealthTest.aNodesNameIsShownAsItsMachineOnlyIfItSaidSo`.

`MachineBytesTest` had the old stand-in in its expected values, and failed a full run of the tests. It now has the new one, and the same bytes.
