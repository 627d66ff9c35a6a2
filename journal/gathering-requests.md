# Gathering a crowd's requests

**Decision.** A node that gets 5,000 small frames of requests a second from over 20 others has up to eight of those pass on the frames of the rest, in bundles. A gatherer keeps nothing.
[Separate machines](hosts-with-no-time-to-spare.md#each-change) later made that over 100 others, and up to 32 gatherers.

## The problem

In [the fleet](the-fleet.md), 300 entry nodes each forwarded 67 holds a second to one owner. None ever had two in hand, so each hold cost the owner a read, a write and two packets, and a small owner got nothing done.
The [window](throttling-a-crowd.md) could not help: its least width was one, and one request in flight is already all that such a node has. [That is mended too](ending-an-overload.md).

## Options

| | |
|---|---|
| Entry nodes wait for company | At 67 a second, two take 15 ms. Not built. |
| A gatherer takes requests on as its own errands | It could also shed for its branch. But two forwarders would each repeat one request, which [detours](detours.md) rejected for the same reason. Not built. |
| **A gatherer passes on whole frames** | Frames are numbered from end to end, so whatever happens to it is loss or delay. Shedding stays at the entry nodes. |

It goes by the node and not by the object, since packets are the cost, and only the owner sees them all. The owner invites each sender through a gatherer, which proves that way before a request takes it.
A sender stays while anything comes through, and the owner answers by the way that the last frame came. Both legs between owner and gatherer send six frames at a time, or what they have after 3 ms.

## What it gains

One run of `bench holds` at 12,000 a second, on 26 nodes that shared 16 cores of a busy machine and ran only the quick compiler. Gathering was switched on and off every six seconds. The owner got 11,500 frames a second, so entry nodes batched nothing.

| | the owner's loop, cores | all 26 loops | p50, ms | each second's p99, ms |
|---|---|---|---|---|
| direct | 0.63 to 0.72 | 5.3 to 6.3 | 3.4 to 5.3 | 7 to 22 |
| through six gatherers | 0.47 to 0.59 | 5.7 to 7.4 | 6.0 to 7.3 | 10 to 17 |

**It saves the owner 11 µs a request, and costs the buyer 2.8 ms and the fleet about 45 µs.** On loopback at this rate that is a poor trade: the owner had room. It is made for the owner that has none,
which at 20,000 a second is any owner, and on [separate machines](separate-machines.md) a packet costs several times as much. A threshold that went by the loop's load would be better, but the runtime does not know that load. We have not run it on separate machines, nor with over 26 nodes.

With no large host, a sale of 8,000 a second went to the same 26 nodes, each confined to two cores that it shared with three others. The show kept its owner for all 40 s, and from its fourth second answered 3,400 to 9,100 a second
and refused the rest, at a median wait of 25 to 80 ms. Every answer was right. The owner's neighbours took its cores by turns, so we could not see a difference between the seconds with gathering and without.

## What went wrong

- **A change of way reordered frames.** We had thought that harmless, since it only shows as a loss. But a loss makes a node send again all that is unanswered, and a repeat that the owner refuses must get 503: 337 buyers did, at the switches of that sale.
  Reading gathered frames last in each burst covered only one direction. Now a frame that skips numbers *and* came by a new way waits for the others (`Resequencer`). We did not repeat that sale.
- **That wait first began when the frame came,** and so added 150 ms each way to the 300 that a paused gatherer costs. A story failed on it. It now counts from the old way's last frame.
- **Invitations kept a sender on a gatherer that could no longer reach the owner,** for 800 ms. Only those who were just heard are now invited.
- **The last request of a crowd took 20 to 30 ms,** where the others took 4 to 10, and a story failed on it. By reading: with no more traffic a bundle leaves only at the next tick, and that late departure made the next frame wait for a tick too. The 3 ms now count from when a bundle was due.

**Tests.** `GatheringStoriesTest` kills, pauses and cuts off a gatherer in six ways, and kills the owner. No buyer tries twice, and all are answered.
