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

Two things are open. A show that had reached 69,000 a second granted 51,000 once it was held to 256 at a time, so that number may now be
too small. And a show that is only just overloaded may shed nothing if its clients have few connections; we think that its wait is
then at the gate (100 ms in that run), which `Backlog` leaves out.

## Commits

2937253 has `Crowds` alone, as in the bad run. 0b26e14 added `Backlog` with its fixed 256, and f99f971 `/health/spare`.
Since 8f8aa84 a crowded object may queue 20 ms of work while the loop keeps up, and 256 is only the least that it is
held to.

The allowance now follows the loop (8f8aa84). While it takes turns back within 2 ms, a queue in the mailbox hurts nobody else, and the
object may have 20 ms of work waiting; otherwise the allowance halves, down to 256. That rests on reasoning and a unit test. The only run since
was on a machine that the load alone had filled.
