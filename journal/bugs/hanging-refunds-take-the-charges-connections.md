# Hanging refunds took all of a provider's connections

**Found by** an independent test of outside calls.

**How it showed.** A provider with 200 connections approved charges at once, and stopped answering refunds. With 600 refunds open, charges waited 19 s at the median, and 61 of 100 holds expired.

**Cause.** A kind that gets no answers may take half of the slots. That was half of the concurrency of 8,192, and so all of the connections.

**Fix.** The shares are of [the connections that there really are](../calls-wait-in-one-place.md).

**What failed first.** A kind that was alone so far kept seven eighths, as it does of the concurrency. Of few connections that left too little, and a sale that began then had a tenth of its holds refused. It now keeps half.

**What is left.** A limit is found only by meeting it, and a hang only by a time-out. So the first round of hanging calls can hold every connection for one time-out. To end them sooner would put them in doubt.

**Test.** `FewConnectionsTest.aKindThatHangsLeavesConnectionsToOthers`.
