# The sale: a benchmark that is as unkind as the customer

**`bench sale` sends everything that Larkfield's contract describes, from an idle start, and is now the figure that counts.** `bench onsale` asked for one seat,
named no account, read nothing, ramped up gently and used HTTP/2, and the runtime had been tuned to it. [performance.md](the-first-engines-figures.md) has what the sale shows, and
[bench/README.md](../bench/README.md#the-sale) what it is. This file has the choices, and the mistakes that we made in keeping its clock fair.

## Choices

These were weighed, not measured.

**The plan decides when a date sells out.** Lanes and watchers are in different processes, and perhaps on different machines. Each adds up the planned demand, bursts and surges
included, and moves on when the expected holds would use the seats up, with six deviations to spare. Moving on when the show *says* that it is sold out would have let a slow server thin its own load.

**An account follows from the buyer's id.** The audit then knows each account's tickets from the listings alone. The accounts' Zipf exponent is 0.7, and not the usual 1: with 1, the busiest of
500,000 would get 790 tickets a second and be read 55 times a second, and a run would mostly measure one JSON list of several megabytes.

**A loser wants the seats of a request that was sent, not of one that was granted.** So the load does not depend on answers, and some rivals really race. One of the two is granted either way.

**Expiries are timed from outside, by versions.** A request that was sent at time T and saw version 9 proves that version 10 came after T, and an answer with version 10 proves that it came before the answer.
One such pair a millisecond brackets every change to within a few milliseconds. Timing the refund instead would have blamed the timer for a slow outbox, and could not see a hold that was paid after it should have expired.

**A request that has waited 2 s for a connection tries another node, but once sent it gets its full 2 s.** If the wait counted against the attempt, then under overload every request would be sent just before
its deadline and cut off just after, and the generator itself would keep the server from ever recovering.

**Recovery is judged from two counters for each node and second:** requests, and those over 10 ms. That tells whether the p99 met its goal with any node left out, afterwards, without telling the buyers who was struck.

**`--busy-host` takes all cores in the same half millisecond.** With ordinary spinning threads, or with real-time ones out of step, Linux would move the cluster's threads to a free core, which a guest cannot do when it is
the host that takes the time. It took 49% when measured.

## The generator's own lag

All on a 32-core EPYC that also ran the cluster, in single runs of 8 to 20 s. The figures are the p99 of the time from when a request was due until the generator took it up.

| the generator | the default sale, which the cluster cannot carry | a lighter mix at the same rate, with all watchers |
|---|---|---|
| as for `onsale`: two threads, the schedule kept between rounds of I/O | 4,358 ms | |
| four threads, and the schedule kept after every answer | 6.8 ms | 3.1 ms |
| the same, at nice -15 | 2.3 ms | 1.1 ms, with 12 core-seconds of steal |

**The first row was our mistake.** A thread handled up to 2,000 answers, each a 429 that it repeated at once, and then took up only 64 new requests. The buyers' wait was about right, since
they would have queued for a connection anyway, but the queue was in the wrong place and the run could not tell a slow cluster from a slow generator.

We did not use real-time priority outside `--busy-host`: Linux wakes such a thread on its last core even if a server's thread is running there and other cores are idle.

No cluster can yet carry five times the rate, so that was tried against stand-in servers, with no provider or watchers, in three runs of 15 s at each rate. At the default rate, each second's p99 lag after the first was 0.18 to
0.35 ms. At five times it was 0.25 to 1.4 ms, but for one second of 5.3 ms in a run with much steal. **The first second had 32 ms in one run, and 76 ms in another.** We guessed at each thread's first network buffer, which clears
4 MB of untouched memory, and now take it beforehand. In the next three runs, at 8,000 holds a second, the first second had 0.4 to 0.6 ms, but we have not repeated the runs that showed it.

## A search that forgot wrong answers

A trial of `--find-capacity` is stopped once its p99 cannot meet the goal. The first searches of `baseline` printed wrong double clicks in such trials, and still ended with "no wrong answer" and
status 0, because only finished trials were counted. A stopped trial now reports them too.

## What it found at once

The first run failed its check of double clicks: both halves of a refused hold got a 409, with different versions. That was the bug of a refusal that was not kept under its key, which no earlier benchmark could see.
