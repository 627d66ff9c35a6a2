# What strangers leave behind: JSON field names, objects' own fields, pings and log lines

Every JSON parser has a table of names of its own. An object is charged for what its constructor allocated. The rehearsal's
stand-in service queues at most 16 acknowledgements for a connection. A warning or an error is logged at most 20 times a minute.
An attack on three nodes with 256 MB each found these four things outside [the budget](what-a-stranger-can-hold.md).

| attack | before | after |
|---|---|---|
| valid holds, each with five new field names of 49,000 characters | each owner died in turn, after 171 requests | no death in 1,125 requests |
| reads of 1,500 shows of 4,000,000 seats, with one seat held in every 4,096 | the cluster died; 147 MB of arrays were counted as 25 MB | no death: 48,286 reads were served in 15 s, and the rest got 429 |
| 500 connections of HTTP/2 pings to a rehearsing node | the node died | it finished its rehearsal |
| requests that make the authenticator throw, for 10 s | 503 MB of log | 26 kB, for 584,350 requests |

## Field names

Jackson's factory keeps the names that its parsers have met, and bounds their number but not their bytes. We did not turn the
table off, because Jackson then reads bytes through a `Reader`, which by our reading replaces malformed UTF-8 silently and gives
no byte offsets. Each parser has a factory of its own instead. Small documents still share one parser for each thread, which is now
replaced after 32 KiB and not 256, since short names take many times their length in its table.

We read through the other tables that outsiders might fill. One more had no bound that suits a small heap: TLS keeps 20,480 sessions
by default, and now keeps 1,024. We did not attack that one.

## An object's fields

The runtime took what a constructor read for the size of its fields. Larkfield made a block of 1 KiB for a stored page of 64 bytes.
The JVM counts each thread's allocations, and a constructor cannot keep more than it allocates, so `InstanceSize` now
charges that. The first 16 KiB are free, so a small show still costs 4.7 kB. The charge stops at a quarter of the cache, or a
constructor that only makes garbage would have its object evicted after every turn. Turns that construct nothing do no new work.

This cure is enough alone: with the old Larkfield the nodes survived, and one held 18 shows. Larkfield now keeps single pages,
and a node held 138.

We considered two other cures and built neither. Walking an object's fields cannot enter the JDK's collections without running their code,
and counts shared data again for each object. Evicting on the heap's occupancy acts only after a collection, when a burst of loads
has already happened, and under ZGC most of the occupancy is garbage.

**What is left:** fields that grow in later turns are not charged until the object is loaded again. A busy object allocates without
end, so its allocations say nothing about its size. *(Such fields are [now dropped when the heap is short](leaks-and-checkpoints.md).)*

## Log lines

The authenticator was not alone. A stranger can also repeat the warnings about a broken connection, a refused peer, a failed feed,
and a turn that threw, whose limit was for each object. So the limit is one filter, `RepeatFilter`, in front of all loggers. We
first told messages apart by their exception's class too, and dropped that: all that an application throws is logged as one
class. So a flood of one handler's failures can hide another's for the rest of a minute. The count of failed turns still has both.
