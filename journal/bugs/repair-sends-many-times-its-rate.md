# Repair sent six times its rate

**Fixed.**

**How it showed.** With `--repair-rate 2` and no writes, refilling a disk of 64 shards put 12 MiB a second on the wire. Over slow links, 96 MB were not copied after 666 MB had been sent.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** A shard's writes pay for twice as much repair, and all since its owner began were counted, so each snapshot started with up to 4 MiB in hand.
And every part was sent again each second until its receipt came, though it was only waiting for the link, or for the receiver's credit.

**The fix.** Each transfer has a pace of its own, which begins with it. An overdue part is followed by a query of a few bytes on the same connection, and is sent again only if the receiver then lacks it, and has room.

**Not chosen.** Backing off still sends copies into a full link. Repeating only after a link has closed misses the parts that a full queue or a busy receiver drops.

**The cost.** A lost part takes one more round trip. Queries need link version 11, so a node of 0.1.0 still gets whole repeats.

**The tests,** in `CatchUpStoriesTest`: `writesFromLongAgoPayForNoSnapshot` and `noPartIsSentTwiceOverASlowLinkThatLosesNothing`.
