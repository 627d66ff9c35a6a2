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
