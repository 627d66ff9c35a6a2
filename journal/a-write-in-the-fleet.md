# A write in the fleet

## The problem

A fleet's host takes 1,333 writes a second, on 16 shards, and no object is hot. At 7a7a7a1 a write cost 350 µs of the nodes' CPU and 5.3 packets, and the network's tunnel took 450 µs more.

## The question for separate machines

Five nodes on one machine have four links each, so their writes share packets that a fleet's cannot, and loopback has no tunnel. **With 29 links and real packets, which linger gives the least CPU within a p99 of 50 ms, and what does each other lever gain?**
Earlier comparisons there drowned in a drift of 17%, so the variants take turns within one run.
