# Three nodes take minutes to open 65,536 shards

**Fixed** by [letting idle shards rest](../idle-shards.md): three nodes that share four cores now take 74 s. Found by a case of the outside check, which could no longer be staged. [Claims were bounded](../failing-at-peak.md#a-storm-of-claims) before.

**The cause.** Each tick walks every replica several times, and those walks took over four fifths of the loop.

**What was tried.** We counted a node's neighbours as records change, in place of finding them at each heartbeat. Copies that hold no entry were left out of the store's walks, resting replicas took turns in four, and the search for peers stopped after 4,096 shards.

| on three cores of a busy machine, one run each | shards open after 85 s |
|---|---|
| before | 12,569 |
| with all that | 20,410 |

After 134 s half were open, and the rate had fallen from 550 a second to 250. So it was undone, since it changed every cluster's heartbeats and did not end the bug.
We did not profile it again. By reading, the runtime still ticks and flushes every shard that it serves, and each heartbeat names them all.

**The test** was a script that allowed 150 s. `IdleShardStoriesTest` now checks that idle shards are not ticked.
