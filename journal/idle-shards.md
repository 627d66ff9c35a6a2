# Idle shards

**Problem.** A cluster cannot use more nodes than it has shards, so it should start with many. But with 4,096, each of three idle nodes used 0.3 cores.
Every burst flushed every served shard twice, every tick walked every engine and every copy, and every heartbeat was built from all replicas and read into them.
[An earlier attempt](bugs/many-shards-open-slowly.md) thinned some of those walks, and was undone.

## The rule

**Whatever has nothing pending is not visited, and what it depends on is watched once for the node.**

| walk | now |
|---|---|
| each replica, with each heartbeat | It rests once a tick would do nothing. `Vigil` looks at all only when a neighbour goes or comes back, or the node is leaving or starved. |
| building a heartbeat | Replicas report their changes, and the frame is kept (`Neighbours`). |
| reading one | A frame that repeats the last is compared, not decoded, and its followers share its time (`Hearings`). |
| each copy, four times a tick | Only those with entries to apply. What is retained is a running total (`Copies`, `Retention`). |
| repair, five times a second | Only while a node is going, and there is another to take its place. |
| each engine, twice a burst | Those that ask. |
| each engine, each tick | It says how long it can rest: until its next timer, or the next saving of its keys' age (`Rota`). |
| all replicas for the metrics, four times a second | Only for a scrape. |
| finding a listing's clerk, as many hashes as shards | They are remembered (`Clerks`). |
| all objects in memory, for each shard that is fenced | Its own. |

**Heartbeats still name every shard.** Numbering them and sending differences would save 4 kB in each, among three nodes with 4,096 shards. It would need a
version of the links, and a way to recover from a lost one. Comparing bytes needs neither.

**A forgotten wake-up is a delay, not a hang.** Replicas are still looked in on in turn, but each only every 5 s, so that a story notices one that depends on it.
An engine never rests for longer than it has been quiet, or than 10 s.

**Takeovers go by recency.** A dead owner's shards used to be claimed in the order of their numbers, so the one with the sale might be the thousandth.

## What we got wrong

- A resting owner's clocks stood for waiting: its shard would have been at a standstill after 3 s, and its followers late. Waking resets them.
- A tally of timers can be negative, since only parked ones count. Testing it for zero kept such a shard awake.
- A seed failed with an object that never answered, and we looked for a lost wake-up. The object had been suspended as a runaway loop, because that seed bounds messages at 5,
  and so a loop's growth at 2. The new timing had only drawn other receivers. A runaway must now have grown by 16 at least.
