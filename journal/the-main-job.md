# The main job, the target, and what we learned before designing

## The job

Hold a seat during a big on-sale. One show takes 20,000 holds a second, each with a payment call,
watched by 50,000 browsers, in a fleet of 300 hosts and 2 million objects.

The number that matters most is the buyer's p99 wait. The target is 10 ms, with the gate's share of
it at most 3 ms on one machine and 10 ms between machines. The failure that decides everything is
losing a hold after telling the buyer, or after charging their card. When the two pull against each
other, we wait.

## Why the obvious design cannot do it

If one hold must commit before the next may start, a show's rate is one over the commit time. A
round trip and a sync take 0.25 ms on loopback and 1.3 to 2.3 ms between our machines, so the
ceiling is a few thousand a second at best and about 500 between machines. Systems built that way
bear it out: on one hot show, PostgreSQL with a synchronous standby reached about 1,300 holds a
second and Restate about 300, against 230,000 and 350,000 for Ratis and Aeron, which pipeline.

## External synchrony

Nobody can tell whether a write was synchronous except through what comes out afterwards. So let
the program run ahead, and delay only its output (Nightingale and others, "Rethink the Sync", 2006;
Remus does the same for a whole virtual machine). The commit time then adds to each buyer's wait,
but no longer limits the rate. Remus releases on a timer of 25 ms or more, which alone would spend
our budget, so we batch by whatever arrived during the last sync, and use no timer. (A busy node later got
[a beat of half a millisecond](beats.md), to save wake-ups.)

## Gates

Cloudflare's Durable Objects name the two halves. The input gate keeps other events out while an
object waits for its own storage. The output gate holds output until earlier writes are confirmed.
Reading workerd's source and history taught us four things.

1. An output waits for writes before it, never for later ones. That is the same as tagging it with
   a log position, which is cheaper than a chain of promises (G2).
2. There, each kind of output has to remember to wait, and over three years several were found not
   to. Here a handler holds no transport, and there is one exit (G1).
3. A gate with no write pending is open, so a replaced owner can serve a stale read. Reads need a
   proof of their own: a round of acknowledgments sent after the request arrived (G3). etcd once
   reused the numbers of such rounds, so ours never repeat.
4. Gated is not delivered. A crash between the commit and the send keeps the hold and loses the
   charge. So calls are part of the log entry, and any later owner sends them again.

## Epoch fencing

A paused owner cannot be told that it was replaced, and no lease survives a pause between the check
and the act. What works is that followers refuse it: a new owner first has a majority promise its
epoch, and the old one can never collect a majority again. Neon's safekeepers are the closest
relative. From them and from Raft we took the two parts that are easy to get wrong: logs are ranked
by their last entry and never by what their holder has promised (T3), and counting copies of an
inherited entry does not make it durable; only an entry of the new epoch does (T4).

The surprise was disks. Every proof assumes that a replica remembers what it acknowledged, and a
disk restored from last night does not, and does not know it. Three replicas cannot both survive
that and carry on with one of them down. See `trusting-a-disk.md`.
