# The Java client broke on a host name with an underscore

**Fixed.** The client leaves out the map's addresses that the JDK cannot call, and refuses such a seed at once, with the reason.

**How it showed.** The nodes knew each other as `holdfast_node`. A client that was given their numeric addresses threw `IllegalArgumentException` from
its calls.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** `java.net.URI` finds no host in such a name, and the map's addresses were not checked.

**Test.** `GuideTest.anOwnerWhoseNameTheJdkCannotCallIsReachedThroughASeed`.

**Cost.** Calls to such an owner are forwarded by another node.

**Review.** The outside script passes. By reading, the choice of an owner, of any node and of a node to ask for the map all pass the same check.

A second review took the fix out, and saw its test fail.
