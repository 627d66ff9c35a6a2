# Starting warm

A stadium sells out in three seconds, and a JVM needs about four to compile a node. In `rush`, nodes that had been idle
since they started gave buyers a p99 of 1,200 ms, though the same nodes later kept it near 2 ms. A follower that takes
over a hot show is as cold, since it has never run a turn.

## Where the time goes

A node loads some 7,500 classes and has about 2,200 methods compiled by C2, which took 13 s of CPU in the first six seconds
and was not finished. Until then an object's turns, which run one at a time, are too slow for 20,000 a second, and the
backlog outlasts its cause. Two more things showed once that was mended:

- **First touches of the heap.** On a fresh virtual machine they cost more than what was left of compiling.
- **Thrown-away code.** C2 leaves out branches that it has not seen taken. Stopping a cluster took up to 58 of them in a second,
  many in Netty's write path, and the first scrape of `/metrics` took more, in sorts and streams that requests use too.

The generator is not the problem: it rehearses too, and its lag was a small part of those waits.

## Options

`rush --duration 5s`, five nodes on one 32-core virtual machine, one run each, so trust only large differences. The script
and the switches are in commit b5f0c1d. The rehearsal then had two acts.

| option | buyers' p99, ms | with a pre-touched heap |
|---|---|---|
| nothing | 803 | |
| C1 alone | 692 | |
| the JDK's AOT cache, with profiles from a 14 s rehearsal | 938 | |
| a rehearsal of 3 s | 171 | |
| the same and the AOT cache | 222 | |
| a rehearsal of 6 s | 301 (the machine's first run) | 20.6 |
| the same in one act | 44.8 | |
| the same and C2's thresholds at a third | 23.6 | 34.0 |
| the same and the AOT cache | 66.6 | 14.4 |

The AOT cache of JDK 25 does work with ZGC. But it holds classes and profiles and no compiled code, so the first buyers
still wait for C2. It needs a training run for each build, and 46 MB. Any gain on top of a rehearsal was within the noise,
as was that of lower thresholds. Both were dropped (b2ef8fc).

## The design

The application declares a `Rehearsal`: what a visit looks like, and what its outside services would answer. A starting node
plays it against three whole nodes inside its own process, over real sockets, logs and stores, because compiled code is only
kept if it meets the same classes again. For that reason the real node and the scratch ones are wired by one `Assembly`.
The simulator's fake ports would have been cheaper, and would have had the wrong code compiled.

It is safe by what it lacks, not by a flag that some path could forget to test. A scratch node has a coordinator in memory,
a cluster id of its own, and a blueprint in which every destination has been replaced. It is never given a real address.
`RehearsalIT` checks that no write, call or metric gets out. What remains shared is the process: a handler's static fields
and raw I/O. That is why an application has to ask for it.

At first a broken invariant or a failed disk in a scratch node halted the real one. Now all the rehearsal's threads descend from one,
and inherit from it a lower priority and another meaning of "halt": end the rehearsal. Passing a handler to every loop, worker and link
would have done the same, and the next new thread would have forgotten it. SIGTERM ends it too, since a rehearsing node may own shards.

The node rejoins as a replica first, so a rehearsal never leaves a shard short for longer. Only its own clients wait. To
rehearse in the background and stop at the first real request was not built: in a rolling restart that request comes at once,
and the follower would stay cold for ever.

It lasts a fixed time, as a restart should be predictable. Alone on the machine, 7 s made 93,000 requests. Five nodes that
start together managed 9,000 each in 6 s, so `cluster` gives them longer, and on a laptop skips it.

## Results

At commit bacf04e, with default settings (half the heap pre-touched), on a fresh 32-core virtual machine, three runs each:

| | p99, ms | slowest, ms |
|---|---|---|
| `./holdfast bench rush` | 8.38, 5.76, 6.21 | 44, 23, 22 |
| the same with `--duration 3s`, the sell-out alone | 13.3, 12.6, 12.7 | 29, 31, 31 |
| the first second of those six runs | 13.5 to 19.7 | |

So the whole run is within 10 ms and its first second is not. The cause of the rest is not isolated. That second grants the
most holds; the generator's own lag in it was 2 to 8 ms; and one trace showed some 50 methods still being compiled. The log
also starts with one spare segment, and makes more under load.

With the owner killed 3 s into `rush`, the second after the kill had a p99 of 5.5 ms, against 938 ms with no rehearsal (one run
each, on a busy machine).

## Costs

- A restarted node is ready 7 s later: 8.0 s from its first log line, plus the start of the JVM.
- Five nodes start in 17.6 s instead of 6.1.
- When a majority restarts together, clients wait for the rehearsal too. `./holdfast check` with it on broke no promise
  in 97,999 operations and 12 faults, but its longest wait for service was 17.5 s.
- A node that starts with four others uses about 50 s more CPU.
- An idle node keeps 350 MB more outside its heap, of which about 170 MB is free memory that `malloc` has not given back. No scratch
  node stays reachable, and no thread or descriptor is left.
- The JVM drops compiled code that has not run for some collections: after a rehearsal its log said as few as 8. No loss
  was seen, but a follower may wait for weeks, so nodes run with `-XX:NmethodSweepActivity=0`.

## Wrong guesses

- That six seconds were enough. They gave 5 ms on a machine whose memory had been used before, and 20 to 300 on a fresh one.
- That profiles from the AOT cache would be most of the gain for none of the waiting.
- That one early act with a crash would show the compiler every rare branch. The end of the last act still
  undid 34 compiled methods.

## Not rehearsed

Snapshots, changes of replicas, and the first connection to a real service. TLS [is rehearsed](security.md) where it is on. Queues, checkpoints, eviction, repeats and
failing calls [were added later](a-fuller-rehearsal.md).
