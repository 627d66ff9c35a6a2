# A Java client gave a restarted node no more calls

**Fixed.** It was caused by [avoiding silent nodes](one-objects-503s-steered-calls-to-a-hung-node.md), and no release had it. No call failed.

**How it showed.** Found by a tester of that fix. After a node's restart, a client with `onlyTheseNodes()` sent it none of 2,748 calls.

**Cause.** Only a repeat or a fetch of the map tried a silent node again, and such a client has neither while all goes well.

**Fix.** Silent nodes are avoided only while some node is shunned.

**Test.** `GuideTest.butWhileNoNodeIsShunnedItGetsItsShareAgain` times out without the fix.

**Cost.** Such a client tries a hung node again every three seconds, as it always did.

**A tester's attack, at aca0e3f2.** The first case was rerun, and the three nodes got 710, 720 and 678 calls. The case of one object's 503s beside a hung node still passed, with 750 calls of at most 186 ms.
