# The Java client gives up on a healthy cluster whose map has addresses that it cannot use

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** Twelve nodes had a `public.pem` for the cluster's public name, as security.md describes, and no fault. Java clients were given that name.
Nine of 552 calls ended in `NotRun` after 30 s, and 18 took over 5 s. The address that the clients had been given was well throughout.

**Promise.** P95, and `OwnerMap`: the map is a hint, and "a stale one only costs a hop". P91.

**Cause.** The map has each node's `--host`, which the public certificate does not name, so every handshake there fails. A repeat then picks at random among the seeds and all mapped nodes (`Guide.anyNode`), and a failure is forgotten after 3 s.
With up to 2 s between attempts, each has about one chance in as many as there are nodes of finding the seed. So with 300 nodes nearly every repeat should fail. That size was not run.

**Likely siblings.** Watches choose in the same way. A firewall, or private addresses behind a balancer, should do the same, with 1.5 s for each try.

**The fix that its finder proposed.** After a mapped address has been silent, send the next attempt to an address that has answered, or to a seed. Find out in the background whether a silent one is back, as by its greeting.

**Script.** [a-public-certificate-fails-the-java-clients-calls.py](../../faults/outside/mended/a-public-certificate-fails-the-java-clients-calls.py). It failed twice of two, the second time with 4 of 813 calls. Its control, with `onlyTheseNodes()`, had all 1,299 calls answered, and none took 5 s.

## The fix

A repeat whose owner has just failed goes to a seed that answers, if there is one. So does a watch from its second repeat on: the first still spreads a dead node's watches over all.
`GuideTest.aRepeatDoesNotLookForASeed…` shows it. The script passes.

**Cost.** While an owner is down, its calls are forwarded by the seeds, and not by all nodes. First attempts still try an owner's address every three seconds, which behind a firewall costs them 1.5 s.
