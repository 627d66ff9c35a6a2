# Shedding a crowd

## The problem

Admission looked at one queue, the object's mailbox, and every test of it passed. Then we offered one show
100,000 holds a second, on five nodes of a busy machine. It granted 12,400 a second, after 28,000 on the way up.
Buyers waited 7 s, most seconds had no 429 at all, and the other shows' p99 was 424 ms.

The owner's loop was 96% busy and its turn thread 38%. Requests went round in waves: the loop read thousands, the
worker ran them, the loop took the results back. The mailbox ran dry between waves, so it never looked congested,
and everything else on the node waited for each wave.

## Two changes

**The owner counts the wait for the loop too** (`Backlog`). If an object's requests have averaged over 50 ms from
admission to commit for a whole second, it is held to 256 at a time until its crowd has gone.

**The other nodes refuse for it** (`Crowds`). Each refusal by the owner still crosses its loop twice. Once a node
has had one for an object, it sends 1.1 requests for each answer, and refuses the rest itself.

With both, at 80,000 a second on the same busy machine, the show granted 29,000 to 37,000 in each second, the 429s' p99
was 11 ms and the other shows' 19 ms. `Crowds` alone was in place for the bad run above: it can only pass on a
verdict, and there was none. We did not measure `Backlog` alone.

## What we did not do

A limit at the entry node that goes by the round trip needs no help from the owner, but it cannot tell a queue from
a slow disk, and would refuse buyers whom nothing was keeping out. Nor is the trigger lower than 50 ms: a shared
machine stops a thread for tens of milliseconds often enough, and an ordinary on-sale must see no 429.

## On separate machines: the crowd's node is a bad way in

With twelve machines the other shows' p99 was about 30 ms, and we blamed the owner's loop. A probe timed reads by the node that they
came in through, and also a 404, which only the network and an HTTP thread see. Through eleven nodes a read had a p98 of 8 to 12 ms, and
through the hot show's node 38. But there even the 404 had 17, against 2 to 5. An object that takes all that it can has used up its machine, network
included, and a twelfth of everybody's requests were passing through. No priority inside the loop could have helped.

We could hold the show well below its best, move the crowd's neighbours (the balancer already had), or move the way in. So a node whose
object is shedding fails `/health/spare`, and a load balancer sends clients elsewhere. It is not `/health/ready`, because an orchestrator
must not take a busy node for a broken one, and because a balancer has to ignore it when most nodes fail. Closing connections would
need no balancer, but the clients would come straight back.

With it the other shows' p99 was 20 ms in one run, and 33 in another, minutes after 23 with no crowd at all. The machines were too noisy to say more.

Two things were left open. A show that had reached 69,000 a second granted 51,000 once it was held to 256 at a time, so that number may now be
too small. And a show that is only just overloaded may shed nothing if its clients have few connections; we think that its wait is
then at the gate (100 ms in that run), which `Backlog` leaves out.

## A stall is not a crowd

On [separate machines](separate-machines.md), six takeovers of nineteen ended in 429s. Our first try at it here showed none: with 4,000
connections, the queue that a stall of 1.5 s left was in the generator, and the owner saw little of it. With 9,000, five nodes on ten cores, and the
coordinator paused as well as the owner, a stall of 1.9 s brought 83,980. There were two judges, the mailbox's forecast and `Backlog`, and
to either a second of long waits was overload. Now the mailbox only forecasts, and `Backlog` decides.

**A queue that is getting shorter is left alone** (`Tide`). That was to be the whole cure, but it is not enough. A cold successor falls
further behind before it gains, and behind a pool of connections a draining queue looks like a standing one. From inside, neither can be told from a crowd.
So **a new owner is also given ten seconds**, the deadline of a request. The price is that a real crowd is shed that much later after a hand-over.
The bounds on bytes still hold, and so does refusing what would wait past its deadline. An object's bound went from 16 to 24 MB of a 2 GB heap,
since 16 was under three seconds of the on-sale. `CatchingUpTest` plays each of these cases.

The same run, beside the old code, then had no 429 while it caught up, and caught up 1 to 2 s sooner. But it had 780 in the second in which the
paused node woke. We think that this node took its own pause for a stuck turn, refused a request, and went on turning its clients away
on the strength of that. So `Crowds` now forgets a verdict when the shard changes hands. We did not trace it. The next run, with a stall of 2.6 s, had none.

## Twelve nodes on one machine

We meant to make a refusal cheaper, by deciding it on the HTTP thread. The profile said no: with 120,000 requests a second offered, taking
them all from the HTTP threads was 5% of an entry node's loop, and the body was already a constant. A refusal costs a read, a write and two
wake-ups, at each end. And the machine was not full. Six cores were idle, yet the loops spent nearly as long waiting for a core (3.9 cores' worth)
as on one (4.8). This kernel packs threads onto few cores. The disk was innocent: a probe's syncs took at most 12 ms.

These are single short runs, with 1,000 empty shows a node. Each line keeps the changes above it.

| | offered | granted | other shows' p99 |
|---|---|---|---|
| nodes sized for 8 cores | 120,000 | 40,200 | 41 |
| nodes on 24 cores, and the generator on the other 8 | 120,000 | 36,400 | 55 |
| sized for 4, with four collector threads; the water mark (below); HTTP threads and the crowd's generator nap; it reuses its latest connection; 26 cores and 6 | 150,000 | 45,100 | 9.5 |
| without the HTTP threads' nap (its first six seconds; then it was profiled) | 150,000 | 51,400 | 11 to 25 a second |

So the nap that [we had removed](beats.md) is back, but at the loop's beat, which is short unless cores are few. Two cores for each node made
things worse. Short time slices for the loops, with compilers and compactions in the idle class, changed nothing.

**The show's rate swung between 0 and 65,000**, and we blamed the collector, and then the outbox's window. Charges stopped for a second or two, and
then all their answers came at once, ahead of the buyers. Netty visits every open HTTP/2 stream each time a channel becomes writable again, which was 16%
of the calling thread; a higher water mark ended that, but not the swings. `ss` showed the calls waiting in the *benchmark's provider*, whose one
thread for that connection could not take 40,000 a second. It now allows 2,048 streams on a connection, so a node opens several.

A crowded object also lost time to its own shedding: at 45,000 offered it granted 35,000 to 41,000 in most seconds, with a median wait of 8 ms. So the least allowance is now 512,
the loop counts as keeping up to 5 ms, and passes double once refusals cease. We did not measure those apart.

With the provider out of the way the show sustained 55,000 a second, so three times its best became 180,000, and the other shows' p99 went back up to
16 to 21 ms ([performance.md](../docs/performance.md#overload)). The 9.5 above was at 150,000, with the show granting less. Generator and nodes then use
four fifths of the machine, and we have no more waste to point at. The next thing to try is quiet machines of their own.

A show that is only just overloaded, behind too few connections to queue for 50 ms, still sheds nothing. It cannot see that queue.

## Commits

2937253 has `Crowds` alone, as in the bad run. 0b26e14 added `Backlog` with its fixed 256, and f99f971 `/health/spare`.
Since 8f8aa84 a crowded object may queue 20 ms of work while the loop keeps up, and 256 is only the least that it is
held to.

The allowance now follows the loop (8f8aa84). While it takes turns back within 2 ms, a queue in the mailbox hurts nobody else, and the
object may have 20 ms of work waiting; otherwise the allowance halves, down to 256. 9ba95d1 made those 5 ms and 512.
2f9f5b3 and 3735cc6 are the cure for takeovers, and c99cf94 and 9de4dd9 the naps and the water mark.
