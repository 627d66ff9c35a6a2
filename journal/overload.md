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
16 to 21 ms ([performance.md](the-first-engines-figures.md#overload)). The 9.5 above was at 150,000, with the show granting less. Generator and nodes then use
four fifths of the machine, and we had no more waste to point at. Most of the rest was [our own measuring](the-observer.md).

## A crowd that stays outside

We had known that a show behind few connections might shed nothing, and had thought it a corner. Then we gave each node two cores of its own, and raised the
load slowly to three times what the show could take. For 45 s it shed only in fits. Buyers waited 10 s, in the generator, and the other shows' p99 was 200 ms.

Our old guess, that the wait was at the gate, was half right. With 2,256 connections, a request spent some 80 ms in the cluster. A log of `Backlog`'s spans
showed that it saw 12 to 42 of them, with now and then a spike. The rest were in sockets, and in the loop's other two crossings. So no four spans in a row were late.

| option | |
|---|---|
| count the wait at the gate | a slow disk would then bring 429s, which cannot make it faster |
| count the loop's wait three times, once for each crossing | by that log, 18 to 96 ms: still not four in a row |
| a lower threshold | an on-sale on a noisy host would be refused after one bad second |
| **let shorter waits add up** | chosen: 50 ms still takes a second, 25 takes three, and a span under 10 starts the count afresh |

With its first version, shedding began 1, 3 and 6 s after the queue had, in three runs. We did not trace the slow one; a new owner's ten seconds would explain it.

**Our first version would have refused a show that keeps up**, as a review found: a steady 15 ms on a slow host added up too, and the next hiccup brought 429s.
So a short wait now counts only if more than 512 share it on average, and otherwise the count fades. Behind fewer connections than that, nothing is shed, and little is harmed.
With that rule, at d4d1ba8, we ran both slow climbs again, to 45,000 and to 90,000 a second. Each time shedding began 2 s after the queue had. The other shows' p99 was up to 195 ms until then, and 8.3 and 9.3 in the measured 15 s.

## Two cores each: what did not help

On two cores the show takes about 30,000 a second, and its followers' cores are nearly full as well. Of the other shows' slow requests, 13 to 44% were
those that share the hot show's shard, and most of the rest had touched a follower. Each figure is the other shows' p99 over nine seconds, at 90,000 offered.

| | p99 | granted a second |
|---|---|---|
| as it is | 13.3; 8.5; 10.7 | 23,700; 25,700; 24,300 |
| compactions in Linux's idle class, in turn with the above | 8.8; 9.3; 10.3 | 30,800; 30,900; 29,800 |
| all the store's threads in it (another run, 14 s) | 7.3 | 23,900, and other shows were refused |
| a busy shard weighs on its followers too (another run) | 11.3; 9.6; 10.5; 8.6 | 25,700 to 29,300 |

The idle class grants more only by putting compactions off, and that debt stops the whole node's writes when it falls due. The balancer's change
(3719ba9, removed in 3a0d295) took just six of seventeen shards from each follower. We think that the others have all their replicas on the same three nodes, which is what copysets are for.
Helping those would mean copying data off hosts that are already full.

## Commits

2937253 has `Crowds` alone, as in the bad run. 0b26e14 added `Backlog` with its fixed 256, and f99f971 `/health/spare`.
Since 8f8aa84 a crowded object may queue 20 ms of work while the loop keeps up, and 256 is only the least that it is
held to.

The allowance now follows the loop (8f8aa84). While it takes turns back within 2 ms, a queue in the mailbox hurts nobody else, and the
object may have 20 ms of work waiting; otherwise the allowance halves, down to 256. 9ba95d1 made those 5 ms and 512.
2f9f5b3 and 3735cc6 are the cure for takeovers, and c99cf94 and 9de4dd9 the naps and the water mark.
97bc418 and b651f27 let shorter waits add up.
