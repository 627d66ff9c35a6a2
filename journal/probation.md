# A full host on probation

## The problem

In [the fleet](the-fleet.md#the-third-climb), hosts with no CPU left lost their shards and had them again a second later, for 50 s.

We first read that as a node that claims too eagerly. The logs say otherwise. Of the 197 claims that the three worst hosts made, 183 were
handovers. A host that has just lost everything is the emptiest in the fleet, and between two stalls it is in sync, so the balancer filled it up again.
The other 14 were takeovers. One shard went back and forth between two full hosts five times running, probably because the record's order broke each tie.

We also suspected that a node blames its peers for its own stall. But its clock [stands still meanwhile](takeover.md#smaller-decisions), and in the simulator two starved followers left a healthy owner alone.

## Why the simulator had missed it

It had no such fault, and when we added one (`Starvation`), the old code at first passed. The fake coordinator called a node absent if it was paused at
the instant of a check. So the roster kept changing, and the balancer, which waits for calm, never ran. A real session outlasts a short stall, and now the fake one does,
in half of all seeds. We first changed it for all, but then seeds whose faults are short never had a paused node leave the roster.

## Options

- **A node that was fenced defers its claims**, our first idea. It misses the handovers. And the others would defer to it in turn, so a takeover would take 400 ms longer.
- **Peers judge a node by its late heartbeats.** That needs no message. But two voters may disagree about whose turn it is, and the balancer hears no heartbeats from most nodes.
- **A longer silence.** Every pause and power cut would pay for it, and the shards would stay on a host that cannot serve them.
- **A node judges itself, and says so.** We chose this (`Probation`).

A term begins when the loop has stood still for 400 ms, or when the node is deposed without having asked for it. The second sign is needed because
a full host's delay may lie in the network in front of the node. The term is 10 s, and each new lapse begins it again. One that follows soon after
a term doubles it, up to 160 s, since a node that has only the second sign finds out by being tried.

Meanwhile the balancer proposes nothing for it, and owners decline older proposals. A leaving owner tries it after one attempt at each of the others. In a takeover it loses ties, and all
voters know that, so nobody waits. With the best log it claims at once, and if the favourite does not claim, it does so after the usual 400 ms. No rule of safety looks at any of this.

## What we measured

| | before | after |
|---|---|---|
| simulator, 12 shards, one node of three starved: changes of owner in 60 s, from 5 s after it lost its shards | 156 | 0 |
| the same, when that node runs the balancer | 130 | 0 |
| one shard, two of its voters starved: changes in 60 s | 7 | 1 |
| a node's frames are held for 0.8 s in every 2: times that it loses shards in 120 s | 60 | 4 |
| real processes: changes of owner | 720 | 21 |
| and requests to the two healthy nodes that took over 250 ms | 1,748 | 98 |
| and to the stalling node | 4,539 | 4,564 |

The first four are `StarvationStoriesTest`. The rest are one run each, at 734e352 and 684fb11, of `bench fleet --nodes 3 --objects-per-node 1000 --writes-per-node 1000`:
64 shards, 1,500 holds a second, and one node stopped by SIGSTOP for 0.7 s in every 1.5, twenty times. The 21 are that node's own shards, once each.

## What a review found

- **A slow start counted as a stall.** The clock's first reading was taken before the disk's verdict was saved. A node now judges itself only from its first tick.
- **A leaving owner could try one voter three times** before the one on probation, which is 2 of SIGTERM's 3 s. It had only counted its failures. Now it remembers who failed.
- **We added a message and left the link's version at 1.** An older node would have passed the handshake, and then reset the link at each `OnProbation`. The version is now 2,
  and `WireVersionTest` fails if the messages change without it. We did not make nodes skip what they do not know: no build has been released, and some messages cannot safely be skipped.
- **Starvation woke a machine that another fault had paused**, which made the simulator's zombies younger. Each pause now ends by itself.

## What is left

- **We have not repeated the run on 300 hosts.**
- A full host still loses its shards once, and the requests that clients send to it still wait. It fails `/health/spare` meanwhile, so a load balancer can send them elsewhere; we have not timed that.
- If all of a shard's voters are full, there is nobody to prefer. One that alone has the best log also takes the shard, and may lose it again.
- After one long pause, a healthy node waits 10 s for its share.
