# What separate machines showed

Everything before this ran on one machine, with one clock, warm memory and a page cache that survives every kill. The
results are in [faults/README.md](../faults/README.md) and [performance.md](the-first-engines-figures.md). These were the surprises.

**A large heap was slow.** With `-Xmx8g` the hot show fell from 30,000 operations a second to 8,000, for ten seconds at a
time, with requests waiting 25 to 100 ms in its mailbox. The profile showed no hot method, no lock and no collection. We
first suspected the checker, and then the store. With `-Xmx2g`, or 3 GB touched at the start, the dips were gone, while a
cluster with 8 GB beside them still had them. We take it that a virtual machine pays dearly for the first touch of each
page, and that a collector with room to spare keeps touching new ones. We did not measure the page faults themselves.

**Seven seconds away cost a snapshot, and the snapshot cost 14.8 s of service.** We cut off a follower of the hot show, and
then its owner. The new owner logged "Claimed" and "Started a snapshot", and could not serve until the follower had it.
Then it was cut off in turn, and the next owner began the snapshot again. A majority was connected all along, and no promise
was broken. 5cc85f1 keeps more entries for a replica that is away, and no longer throttles such a copy. It has not been
run on separate machines.

**Thirteen holds expired early.** They were 300 ms holds, and the worst of the three that the report explains was refunded
288 ms after its request was sent. The old owner's log shows a hand-over of that shard 50 ms before the first. For about
300 ms after it, refunds came 287 to 305 ms after their requests, and before and after that, 307 ms or more. That is what a new
owner with a clock about 20 ms ahead would do to deadlines that it inherited. Twelve minutes later the clocks of four of those
machines spanned 18 ms, though the two that matter were then only 6 ms apart; we have no reading from the moment itself. The contract
says "by its owner's clock", and the checker has only its own. We could have given the check a tolerance, but that would
hide a timer that really is early. We set the machines' clocks by the checker's instead, and left the check alone. It passed.

**The server without syncs did not fail quietly.** We expected it to reopen with a shorter history. Instead its nodes
found their disks lost, and all 80 shards stayed shut. That is safe, but the closing audit then waits out a time-out for
each show and account, and we stopped it after eight minutes. Accepting the loss lets the audit finish.

**Judging took longer than the load.** Seven million operations took over six minutes, with every thread that we looked at
comparing a watcher's whole map with the ledger through two hash lookups a seat. Comparing it with an array takes under two.

**Wrong guess: 50,000 watchers would be out of reach.** A node with 800 watchers sends 64 MB a second, which doubled the buyers'
p99 when that node also held the shards. But a drained node still serves clients, so the watchers can have machines of their
own. With 62 of those, the owner used two cores, and 143 GB reached the watchers in one run, with a p99 lag of 61 ms.

**A slow disk costs throughput, and not only waiting.** We expected batching to absorb slow syncs, and the log did put 45 to 64
writes in each, against 14. But the show fell behind. The cap counts the store's writes too; which of the two held it back is not known.

**The checker held the load back, not the nodes.** Earlier runs granted under 20,000 holds a second. The check has an I/O thread for every four cores,
and on eight both were over 90% busy at 29,000 operations a second. With four, the same machines answered 44,000.

**`O_DIRECT` would have emptied the test.** These machines' power loss drops the page cache, and is documented to spare direct writes. Once the log used
them, a missing sync could not have shown. So a preloaded library refused the flag, for the real server and the plant alike.

## The on-sale again, at a4f49f5

The first runs with 50,000 watchers were one of each kind, of 25 s, with a 3 GB heap (30684ed): a buyers' p99 of 22.7 ms, and stalls of 331 ms after a kill
and 619 after a pause. With five nodes and 1,000 watchers (8df149c), kills stalled for 239 to 464 ms and one cut for 1,630, and a disk capped at
1,000 operations a second left the show behind, with a p99 of 1.9 to 9.4 s. Now, with defaults, kills stall for 128 to 198 ms, cuts for at most 878, and
the show keeps up at 500 operations. Much changed in between (the touched heap is 1 GB, the log is written directly, the store gathers
its writes), and we did not measure which change did what. The p99 with no fault is no better: 17 to 34 ms, by which machine owns the show.

**Wrong guess: the stall is what a failure costs.** All nineteen stalls met their goals, and yet after six of them buyers were turned away, some
for longer than the stall itself. One stall of 0.7 s ended in a request that took 5.7 s.
A successor starts with a queue that looks just like a crowd, so `Backlog` sheds it, and the repeats keep it looking like one. We read that
from the 429s and the code; we did not trace it.

It showed only because several faults shared a run. The pause came 20 s after the kill, and all three times the show fell to the node that had
just been restarted. In the third we sampled its threads: for two seconds the compiler used 2.1 and 2.4 cores and turns 1.2, against 0.55 afterwards.
So [the rehearsal](cold-start.md) does not make a node as quick as one that has served. To tell a cold node from a bad pause, we then paused four owners whose
successors had run for minutes, and saw no 429. But a stall of 1.7 s, with the coordinator's leader paused too, brought them on warm nodes as well.

Two cures suggest themselves, and neither was tried: let a new owner work off the queue that it inherits before it judges its crowd, and
prefer a successor that has been up for a while, when the logs are equal. The first [came later](overload.md).

**Killing the coordinator's leader is the easy case.** Its sockets close, and the stall was 0.5 to 0.8 s. Pausing it gave 1.7 s.

## The power test again, at f5e00cf

No promise broke, but the hot show granted a fifth fewer holds than at fadd3ae, with the same check and flags. We suspected the new
confinement of bulk threads to three of eight cores. So two clusters each ran both builds in turn, for 50 s with no fault, offered 46,000 operations a second:

| thousands answered in the median second | round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| first cluster | old 45.4 | new 33.3 | old 38.1 | new 33.7 |
| second cluster | new 46.1 | old 42.7 | new 43.1 | old 33.5 |
| CPU stolen from their checkers | 0%, 0% | 5%, 6% | 7%, 2% | 16%, 18% |

Both builds reach the offered rate when the machines' host leaves them alone, and both fall to 33,000 when it does not. Eight runs
so noisy cannot rule out a small difference.

A lone power loss can still cost the hot show seconds. The 22 s are explained in [faults/README.md](checks-of-the-first-engine.md#on-five-machines). Two waits of 8 s, with
the run folders kept, were not traced: the log that would tell was on the machine that was then destroyed.

## Two changes to the check, looked at again

Both were made in the course of running the check, so each was judged again, apart from that.

**Keeping the clocks in step.** The test was wrong, and not the system. The contract and `Timers` both say "by its owner's
clock", and `ShardTimers` compares a deadline with that clock inside the very turn that fires it. The check used its own
clock in place of the owner's, which holds only where they agree. The show of the three explained violations hashes to shard 18, whose
hand-over was logged at 23.449 s; their holds were made at 23.21 to 23.29 s and refunded at 23.50 to 23.58 s, so one clock set each
deadline and another met it. In the run that passed, 775 readings put the machines within 1.2 ms of the checker, inside the
check's unchanged 2 ms. So a timer that is early by its owner's clock is caught as before, and a slow clock can no longer hide one.
Two things stay unproved: nobody read the two clocks at that moment, and the other ten violations were not kept. For
operators, the lesson is that a hold can be short by as much as two owners' clocks differ.

**Comparing a whole map with an array (f76712d).** It is as strict. The ledger admits no two holds that overlap on a seat, so
filling an array from the live holds gives what the look-up of each seat gave. The old and the new comparison agreed on a million
random maps over 20,000 random ledgers, flawed ones included; 420,484 of the maps were wrong. They differ only on seats that the
show lacks. One that was held and freed again no longer fails a map, but still fails as a hold that differs from its request. A
negative one now ends the judging with an exception, which is not a pass.

## A third change: the clock setter

At d4d1ba8 one run broke `TIMERS` 19 times, and nothing else. All 19 holds were asked for within 0.3 s, and expired 8 to 129 ms early. One node's log of its
clock showed why: our script had set it 140 ms back, and three seconds later, at that moment, 142 ms forward.

The time server read its clock *before* it waited for a question. So the first answer of each batch of 60 was as old as the server had been idle, and now and
then that one had the shortest round trip, and was believed. We first blamed a late answer taken for the next, and could not reproduce that. On one machine, after an idle
0.3 s, the old script's first answer gives a lead of 304 ms and the mended one's gives none.

The check, its 2 ms, the load and the faults stayed as they were, and the change was reviewed apart. In the run that followed, 632 readings were all within 0.4 ms.
We did not record which node owned the shows in question; the busier one answered fastest through that node.

The same script kept the clocks in the earlier runs on separate machines. A wrong step cannot make a lost write pass, since the check reads only its own clock. But a figure
there that compares two machines' times, such as the lag of a charge or a watcher, may include a stretch in which one clock was wrong. The on-sale and the fleet set theirs every 30 or 40 s.
