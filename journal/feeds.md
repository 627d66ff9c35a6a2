# Feeds

**The problem.** 40,000 changes a second to 50,000 browsers, each within 250 ms, without slowing the
buyers, and never showing a change that is later lost.

**Pushes carry no epoch and get no acknowledgment.** A push has passed the gate, so it is true whoever
sent it and however late. (That proved too simple: see [stale-views.md](stale-views.md).) Versions are consecutive, so a relay sees a gap for itself. The only other
message is the *probe*: an ordinary forwarded read that returns the version and subscribes the relay
for five seconds. Being a read, it gets G2, G3 and the search for a new owner for nothing. It gives
joiners their freshness, and once a second it uncovers a change that was saved but never pushed.

**A watcher has a version, not a queue.** Whenever its socket has room, it is given the one message that
brings it up to date. A slow reader costs one shared buffer and a kernel buffer that we cap.

**The tick saves system calls, not bytes.** Scattered changes hardly merge: we measured 80 KB a second
for each watcher of a 4,000,000-seat show, so 4 GB a second in all, at any tick. Encoding once a tick
and then spreading the writes over the next would make the lag two ticks. So watchers stand in a ring,
and every 10 ms the next slice of it gets a message that is made just then. The lag is one tick, the
load is even, and a message is encoded once a slice and shared by its watchers. The tick grows with the
ring, from 10 ms to 150. With 10,000 watchers on one node, the median watcher was about 3,200 changes
behind (80 ms) and the 99th percentile about 6,200 (155 ms), on about one core. In one full `onsale`, with
50,000 watchers on five nodes, hold-to-watcher had a p50 of 86 to 90 ms and a p99 of 162 to 173 ms in each of
the last twelve seconds. Before those, the cold cluster had kept the buyers themselves waiting for seconds.
All figures here are from single runs on a shared machine.

**Wrong guess: after a takeover, just send the whole view.** The old owner's last changes are saved and
never pushed, and the contract wants every touched seat, so a diff of two maps will not do. We killed
the owner, and all 10,000 watchers got a whole map. At full size that is 50 GB in the worst minute. Now
the object stores its last 131,072 changes, but only while a view of 64 KiB or more is watched. That
adds one small key to each entry. In the same test with 50,000 watchers, the only whole maps were the
10,000 for the dead node's own watchers.

**Wrong guess: sharing by version is enough.** The first relay cached a message for each starting version,
until the next push. On a starved machine the 99th percentile went to 23 s, and in a smaller test it never
came back. A slow slice is overtaken by pushes, so neighbours end at different versions, each of which
costs the next round an encoding, which makes it slower still. Now a slice keeps its messages to its end
(`Pass`), so a group never splits, and all laggards at one version are served by one encoding. After
eight seconds with its four threads on a thirteenth of one core, a relay was back to 150 ms within a
second. After all 10,000 readers stopped for six seconds, it took two.

**Joiners** wait in a queue that gets a fifth of each thread, so a crowd cannot hold up the ring. A whole
view is encoded at most every 250 ms for each megabyte, so a crowd shares a few buffers.

**Pings demand no pong.** A reader that has paused may come back, and TCP notices one that is gone.

**Not tried:** compression, of messages that are nearly random. A whole view travels between nodes on the live link, where a megabyte
delays appends; that happens once for each relay, but a slow network may want it on the repair lane.

## What the watchers cost

Each row is one run of `onsale`, 22 s with all 50,000 watchers, on a quiet 32-core machine. CPU is in cores, for
all five nodes' feed threads and for the benchmark's watchers. Times are 99th percentiles, in milliseconds.

| tick | | writes a second | GB a second | feeds | watchers | hold to watcher | buyers |
|---|---|---|---|---|---|---|---|
| 190 | as it was | 263,000 | 3.6 | 6.7 | 5.4 | 209 | 25.5 |
| 110 | all three changes below | 455,000 | 3.7 | 6.3 | 5.7 | 126 | 12.8 |
| 190 | the same | 263,000 | 3.6 | 4.2 | 3.6 | 206 | 12.3 |
| 225 | the same | 222,000 | 3.5 | 4.3 | 1.8 | 242 | 28.2 |
| 225 | but copying to each socket | 222,000 | 3.5 | 4.7 | 2.0 | 240 | 11.1 |

The writes follow from the tick. The bytes are the run's total over its 30 s, warm-up included. The buyers'
figure is set by a few bad seconds, and says little about the tick. The tick became 220 ms. ([Cohorts](what-a-crowd-costs.md) have since replaced the ring, and `sendfile` is gone.)

- **Eight slices to a tick, not nineteen.** Each slice encodes a whole tick's changes anew.
- **`sendfile` from a file in memory** (`Spool`), in place of a copy for each socket. A small C program promised
  a fifth less at both ends; the real thing gave 8%. **Wrong guess: the copy was the cost.** Most of a write is
  TCP itself, and waking the reader. On a real network the gain should be larger, but that was not measured.
- **The benchmark's watchers look at their sockets every 2 ms**, so no node pays for waking them. They check all
  that they did before, and their lag is overstated by up to that long.

The congestion control (BBR, CUBIC, Reno) made no difference that the C program could show. Batched submission
through io_uring was not tried: entering the kernel is a small part of a write.

## Commits

ed658c5 has both wrong guesses about relays: 048e97e stopped sending the whole view after a takeover, and f27a9c4 kept a
slice together. Each socket got a copy of its own until 7f046a5.

## A probe flushed the feed to everybody

After an on-sale collapsed among 280 relays ([the-fleet.md](the-fleet.md)), we read the owner's side again. A probe's answer must not
overtake the changes that it counts, so each probe first sent what was waiting, and it sent that to *every* relay. Each relay probes
once a second, and up to once a tick while watchers join or it is behind. So pushes grew with the square of the relays, and fastest just
when the owner was in trouble. With five relays nobody noticed. In `SubscribersTest`, one round of probes from 300 relays sent 90,000
frames. Now only the prober is sent the changes ahead, and the same round sends under 600. The bytes still grew with the relays, which is what the tree is for.

## A tree of relays

Each relay cost the owner 100 packets and 320 kB a second, so 300 wanted more than its machine could send. Now it pushes to at most 20, and each of those
passes the push on to a branch. Twenty keeps 420 relays within two hops, and a cluster of five pushes as it did.

**The frame carries the route.** We could have told each relay its children, in the answer to its probe. Then a change of the tree takes a second to arrive, and relays disagree
meanwhile. In a frame, the names cost the owner a few bytes for each relay and push, so its bytes do still grow, by some hundreds of times less. In return only the owner has any state,
and a node passes pushes on even when its own watchers have left.

**An answer can now overtake a push.** Sending the prober all that might be on its way would have cost the owner a share of every relay's bytes again. But nothing needs the order: a
joiner's watch shows nothing older than its probe's answer (G3), so it can be admitted and wait. What must wait too is the conclusion that a push was lost. A relay that is fed by
another gives it 100 ms, and keeps pushes that come early until the gap closes.

**Asking for changes is the complaint.** A relay whose pushes stop for 100 ms probes early, at most once a second. If it is behind, and still so 100 ms later, it asks for the changes, and the
owner sends that branch's head to the end of the branch. It cannot tell a dead head from a slow relay, and need not: the next head is as good, and a branch turns at most twice a second. Promoting the
relay that complained would have put the slowest on top. A different head for each push would have let one slow node hurt its branch all the time.

In `TreeTest` those below a paused head are fed again within half a second. The simulator draws a fan-out of one, two or twenty, so its few relays form chains and trees too. On 300 hosts, hold to watcher had a p99 of 117 ms, of
which the buyers' own wait was 57. We do not know whether either host that we destroyed there was a head.

**Faults aimed at the tree.** A seed has at most seven nodes and a few watchers of a show, and asks only that they catch up within seconds, which probes would see to with no tree at all.
`RelayStoriesTest` has 45 relays, and hurts one that has others below it, in five ways. Two seconds later it withholds every probe, so only pushes can keep the watchers current.
All ten stories fail if a branch never turns. If a relay applies pushes across a gap, only the two with a pause fail.
