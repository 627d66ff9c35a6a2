# After a service's outage, new calls go first

**Decision.** A backlog gets the slots that no new call wants, and the time that its object has to spare. A new call that has long waited joins it.

## The problem

A sale of 8,000 holds a second, on three nodes and eight cores, had its provider down for 15 s. A hold lasted 5 s. Buyers did not notice the outage. But 22 s after it, the backlog was still being sent, and their p99 was 14 to 113 ms where it had been 6 to 14.
And 146,000 holds had expired, of which the outage itself explains at most 120,000. Three things were wrong.

| what | why | now |
|---|---|---|
| New calls went to disk, behind the backlog | The first 30,000 calls of the outage had waited in memory all along. They counted as new, kept the room of new calls, and were sent at a backlog's pace | A new call that has had no attempt for a second goes back to its object's backlog. That is after 100 ms while its kind is down, or those calls would be a standing queue ahead of all newer ones |
| New calls would get a quarter of the slots, once those are short | Kinds take turns, and within a kind so do new calls and repeats. We saw this in a test, since that sale had slots to spare | Beyond 512 attempts, a kind's backlog waits while any new call does |
| The backlog drained at about 2,500 calls a second for each kind | Its window shrank whenever 256 answers were unhandled. But answers come in bursts, so it never left its least size | It shrinks when an answer has waited 10 ms. Answers stand back for requests, so that is when the object has no time left |

`OutageRecoveryTest` has all three. We found the third only because that test's backlog did not drain.

**The gain on real nodes is not known.** One run followed, with an outage of 10 s and a profiler attached, on cores that could not carry the sale's start either. Buyers' p99 was 86 to 426 ms for six seconds after the outage, and then 15 to 30, with every answer right.
That is worse than before, and may be the faster drain taking the cores. A quiet machine must settle it. If it holds there, `BacklogWindow` should shrink sooner.

In the outage, each expiry also read its call from the store, to learn that it was in no doubt: 5 of the hot thread's 69 µs a hold in the seconds after. A lane now knows the highest call that has a doubt.

**Tried on paper:** counting the calls that had waited as backlog, where they were. The backlog's part of the room would then grow until none was left for new calls.

## A paused owner and the provider's cap

The sale needs some 5,400 connections over HTTP/1.1, and its provider allows 8,192. A paused owner keeps its own, so its successor gets half of what it needs until the old one wakes. Buyers' waits do not change, but the other half of the charges wait. **This is still open.**

| way to share the cap | why not |
|---|---|
| No node holds more than half | 4,096 do not carry the sale when nothing is wrong |
| Followers open theirs in advance | They come out of the same 2,800 |
| The kernel drops a paused process's connections | It goes on acknowledging for it, keep-alive probes included |
| [Every node makes a part of each show's calls](call-transport.md#by-the-owner-or-spread-over-other-nodes) | The only one that works. But a paused follower would then put charges in doubt, which Larkfield's contract allows only for the owner. Today it costs nothing |
| Two requests at a time on a connection | One payment that is never confirmed would hold up the next buyer's |

HTTP/2 has no such problem.
