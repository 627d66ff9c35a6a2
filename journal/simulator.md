# A simulator that can fail

**Problem.** The races that lose a hold are a millisecond wide and need two or three faults at once. Real processes meet
them rarely, and never twice. A simulator meets them cheaply, but it is easy to build one that passes because it reaches
nothing or checks nothing.

**Whole nodes, not the protocol alone.** It drives the same `Node` as the server, with Larkfield in it. Two of the first
seven bugs were in the runtime's outboxes, where a simulator of the protocol alone would not have looked.

**Two kinds of check.** Outsiders' records are the promise itself, but a wrong belief seldom reaches a client. So an oracle
also reads the synced bytes of every disk, and every append on the wire, at the step where an owner calls something
durable. It needed no seam in the production code. Seeds that caught each plant, with an early version of the storm:

| plant | with the oracle | outsiders only |
|---|---|---|
| own sync | 107 of 107 | 78 of 600 |
| no G3 | 101 of 162 | 0 of 600 |
| trusting an old disk | 2 of 600 | 1 of 600 |
| no fencing | 69 of 600 | 18 of 600, all by a node's own invariant |
| no barrier | 107 of 107 | none by a safety check |

The zero was a finding about the simulator. Its partitions left the coordinator reachable, and hints took a millisecond, so
a deposed owner always heard of its fall in time. With the coordinator cut off too, and late hints, outsiders caught "no G3"
in 12 of 1,500 seeds, and the old disk in 11. They have still never caught a missing barrier in random seeds: the oracle
does, but merely by seeing that T4 was skipped. The harm itself is shown by the scripted figure 8.

**Turns that take time.** A turn that is one step can never be overtaken by a fold or a fence, which is where the runtime's
threads could go wrong. Threads would cost the replay. Instead a turn that reads the store may run the scheduler on top of
its own stack. The runtime catches whatever a turn throws, so the scheduler remembers a failure and throws it again outside.

**A few faults for each seed, some of them aimed.** With all kinds at once the cluster is mostly down, and nothing subtle
happens. Each seed draws a subset. Others wait for a claim, a staged snapshot or a joint step, and strike within a few round
trips.

**Checks that were wrong.** Four failures were the simulator's own, and each check was replaced:

- A disk counted as recovered when one of its node's seats named it, though the voter's seat did not yet. That allowed more
  losses than the promise covers. Now all its seats must.
- A founding node was killed before it had ever saved anything, and another node's disk was then damaged. The shard stayed
  shut, with its data safe on the third. That is rule D3: nothing tells a disk that never held a shard from one that lost it.
  Such a node now counts as a lost copy. It is a real limit, though: a new cluster cannot afford a loss until it has once been
  at full strength. [That has since been mended](bugs/a-founder-that-saved-nothing.md), and the check is strict again.
- "At most a second late" was timed while a rush still filled a log that had room for a dozen entries. It is now timed when
  no other hold is open. Lateness under load is therefore not checked here.
- All calls had to reach the provider within 90 seconds, which an outbox with room for two or three cannot do with 600. Now
  the number still missing must fall every 45 seconds: stricter on a standstill, and silent on speed.

These four were judged again, apart from the changes. The first two only keep the faults within rule D3. The last two had become weaker than what
they replaced, so `PaceStoriesTest` now times both under load, with the shipped bounds.

**One seed in 100,000 never ended.** At fadd3ae, seed 71681 had a turn of `Account.tickets` under way when its owner was fenced and its replica dropped.
The turn had read a count of tickets, found none of them, and kept looking. Its output could never have left, but on a real node it would have
kept a core busy for good. The handler was right to trust its state, so the runtime changed: a turn now ends at its first read of the store after
the fence (`TurnTest`). That the seed then passed proved nothing, since the fix changes its course earlier. Ending only a fenced turn that had
read 300 times left the course alone, and ended the hang. Such a seed does not fail quickly, so look for every sweep's last line.

**Speed.** 15,000 seeds took 100 s on 8 threads of a busy machine: 58 simulated hours, 479,000 faults, 178,000 takeovers and
1.4 million holds.
