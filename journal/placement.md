# Placing shards on copysets

**Problem.** With replicas placed at random, a node's 48 replicas would have it share shards with about 90 others in a
large cluster: as many links and heartbeats, and thin batches. With one fixed set for each node, two peers would carry
all of its repair. We want 10 to 30 neighbours, replicas in different zones, and an even load.

**Choice.** Sets are built greedily, in rounds in which each node gets one more: eight rounds for three replicas, four for
five. The usual way, chopping random permutations into sets, knows nothing of zones. The result is a pure function of
the nodes' names and zones, so a placing that was cut short can be finished by anyone.

**Wrong guesses.** The first version took the least loaded nodes first. Nodes that have shared a set have equal loads, so
they kept meeting again, and some had only 8 neighbours. Counting sets in place of shards, and letting the nodes with the
fewest neighbours choose first, fixed that. Five replicas in three zones then still gave loads from 60 to 100, because
the same zone kept getting the single seat; the emptier zone now goes first.

| nodes, zones, replicas | neighbours | replicas a node | owned |
|---|---|---|---|
| 5, 1, 3 | 4 | 45 to 51 | 15 to 17 |
| 16, 4, 3 | 11 to 12 | 47 to 54 | 15 to 17 |
| 300, 3, 3 | 14 to 16 | 48 | 16 |
| 1,000, 3, 3 | 14 to 18 | 42 to 54 | 15 to 18 |
| 1,000, 3, 5 | 13 to 16 | 80 | 16 |

**Zones outrank load.** With three zones and three replicas, each zone holds a copy of everything, so the nodes of a
small zone carry more. That is why a cluster on one machine has one zone unless asked.

**Replacing a voter** prefers the zone that the shard lacks, then a node that is not overloaded, then one that needs no new
link. Ties are broken by a hash of the shard, since many owners choose at the same moment from the same map.

**Commits.** bcfbcbf has the first version, and 3be154e replaced it with rounds.
