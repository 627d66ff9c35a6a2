# The fleet, with room

## The question

Among 309 hosts, an unannounced sale needed 40 s to reach its full rate, and 119 hosts were on probation. Stolen time and the move to a larger host exist only on separate machines.
So 33 of them, the fewest that showed both, are to answer:

1. With credits and the faster show, how soon has the sale its full rate, and how many hosts go on probation?
2. What do clearing the new owner (`Clearing`) and judging a host by its waits (`StealWatch`) change?
3. What rate of reads from a view do 33 nodes carry beside the sale?

## The runs

Thirty hosts of four cores and three of eight carried 200,000 shows and 46,000 writing turns a second. After 110 s the default sale opened, unannounced, on a small host, with 5,000 watchers.
Each column is one run, on the same machines, and every answer was right. Packets cross a tunnel that uses the hosts' cores, and the stolen time differs from run to run. A *typical* wait is the median of seconds 20 to 50.

| | 4215e64a | with both changes | the same, with 100,000 reads a second and no watchers |
|---|---|---|---|
| before the sale: typical p99; gate waits over 10 ms | 27 ms; 0.6% | 24 ms; 1.6% | |
| handovers in the 130 s before it; hosts on probation | 85; 6 | 5; 1 | |
| stolen for each writing turn, before it | 157 µs | 120 µs | |
| the show has a large owner; which then owns under four shards | 1.7 s; 12 s | 1.6 s; 2 s | |
| full rate (a p99 within 250 ms) after | 11 s | **4 s** | over 10 s |
| the sale's typical p99; the other shows' | 82; 36 ms | 48; 40 ms | 118; 103 ms |
| the reads' typical p50; p99 | | | 31; 126 ms |
| a writing turn before the sale: the nodes' CPU; packets | 451 µs; 3.1 | 468 µs; 3.1 | |

The two changes were not run apart. The second and fourth rows each show only one of them.

- **f19c17e4 had needed 3 s** among 33 other machines, so the first column may be a step back, or may be chance. One run cannot tell.
- **The new owner's show is slow at first.** Its thread took 44 µs for a grant, and the compiler two cores or more for two to four seconds. We suppose that many small objects undo what the rehearsal compiled for a hot one.
- **The reads were all answered,** 3,000 a second at each node, but they tripled everybody's p99. We did not find out whether the nodes or the load's machines were the cause, nor try other sizes.

## The changes

**Clearing.** The balancer used to move nothing else for four rounds after a hot shard's step, and then eight shards a round. A large node now hands its other shards over from the moment that it is to get a hot one. Among nodes that are alike nothing changes.

**Starved hosts.** Stolen time alone said little: the old rule gave 23 verdicts on seven hosts, and the new one a single verdict. A host must now lose a quarter of its CPU while most of its outputs wait over 25 ms, for two seconds.
Shards with 32 requests in hand leave it first, where it took 256. That limit is fixed, and is not yet a comparison with its peers. Nothing bounds the share on probation.
A node that has no outputs in a second, as one that only follows or stands still, is no longer found starved. The old rule did find it.

## Not done

Seeding does not yield to the backlog. Entry nodes have no histogram by stage, a write costs as much as before, and the benchmark has no tour. No run had a fault, or more than 33 hosts.
