# Judging a history from outside

**The problem.** The simulator runs the real protocol, but on a fake world that its authors imagined.
Something had to test the shipped processes, knowing only the documents, and over enough operations
(20 million) to meet rare races.

**The judge.** A general linearizability checker searches for an order that explains a history, and
the search grows quickly with the number of unknown outcomes. Faults make thousands of those. Larkfield
needs no search: each change has a version and holds are never forgotten, so the final listing *is* the
order. Every observation is compared with it, and real-time order is one binary search in the list of
"highest version seen so far". Two things make this sound. Each request names a buyer of its own,
because hold ids follow from versions: a lost hold's id goes to somebody else. And the ledger is itself
checked against the requests, or a server could be consistent about holds that nobody asked for.

The load moves to new shows and accounts every 150,000 operations. Such a season shares nothing with
the others, so it is one file and is judged by itself, and memory does not grow with the run. All
seasons are audited at the very end, so the first must survive every later fault.

**The faults.** Network namespaces and packet filters need root, and give no failing sync or wrong
clock. Switches in the server would mean testing another program than the shipped one. So one preloaded
library diverts `connect` to a proxy and intercepts syncs, writes and the wall clock. The price: it
needs Linux and a C compiler, and loss is only what TCP would show of it.

**Aiming.** A busy show hides stale reads, because each read waits behind a pending write anyway. So
five of a season's eight shows take a write only every 400 ms. A silent node also keeps getting a
trickle of requests, since only one that *begins* after the takeover can prove an answer stale.

## Can it fail?

Each plant ran once, with seed 1 and all episodes, on three nodes at 500 operations a second. The first
four had 14 faults, and the rest 25.

| plant | verdict |
|---|---|
| `early-reply` | `SAVED`, `FRESH`, `AT_MOST_ONCE` |
| `early-payment` | `NO_LOST_EFFECT`, `FRESH`, `TIMERS` |
| `early-push` | `NO_LOST_EFFECT`, `FRESH`, `PAYMENTS` |
| `forgotten-key` | `AT_MOST_ONCE` |
| `no-g3` | `FRESH`, only 3 times in 41,894 operations |
| `trust-old-disk` | `SAVED`, `MAJORITY` and five more |
| `no-fencing` | `SERVICE`, `WATCHERS` |
| `unfenced-ack` | `SAVED`, `ONE_ORDER` and six more |

With `no-fencing` the server's own invariant ("a durable entry would be cut off") stopped the node
before a client was misled. That counts as caught, but says nothing of the judge. It also showed a gap:
no episode let a deposed owner reach a follower while it could not hear the news. The *split brain*
episode and the `unfenced-ack` plant were added for that.

**With TLS** (b603f79; same seed and sizes), seven of the eight were caught again. `no-g3` was not, in 63,835 operations. We suspected the
handshake: it holds back a read sent to a paused node until the node is awake. That guess was wrong. With only *zombie* episodes, the plant broke
`FRESH` 13 times with TLS and 9 times without, in ten faults each; with pauses and no partitions, it was missed both ways. That deal of 25 faults
simply had one zombie. TLS changed how the check connects, and nothing in what it sends, records or judges.

## False alarms

- A node "stopped by itself" in mid-pause. Its log showed an orderly stop, in the second in which the
  shell that had started the check in the background exited. A two-process experiment showed that
  shell's exit signalling whatever was stopped. Start long runs with `setsid`.
- Two healthy coordinator members once took 21 s to elect a leader. The proxy was then accepting
  connections to ports where nobody listened and closing them, and ZooKeeper retries a refusal but not a
  close. That is the likely cause, though it was not proved. The library now refuses as a dead port does.
- A test demanded that a request to a stuck object wait or get 503. It got 429, which the contract allows.
  It now demands no definite answer, and that a refused request never ran.

## Fault tests that changed with the code

A test that is changed by whoever changed the code proves little, so each such change was judged again, apart from it.

| change | verdict |
|---|---|
| The story of bug 7 no longer awaits an abandoned claim | Right: a claimant now fetches instead, and a second story covers giving way. It now also demands that a fetch was answered, or "not serving yet" could be true for any reason. |
| The trial that failed at seed 1400 | The test was wrong, but its replacement was weaker. See below. |
| The detour's push story | A refused watcher could move to another node and pass there. It must now stay behind the bad link, and follow two holds. |
| `RequestKeysTest` lost an assertion | Right: it demanded that an answer wait for the next tick. The same answer is now demanded at once. |
| Four plants have new anchors | `no-fencing`, `unfenced-ack`, `forgotten-key` and `early-payment` are each the same bug as before. |
| The oracle counts fetched entries as shipped | Right: they get the same check of content, and a fetch carries only earlier epochs, so it cannot excuse a missing barrier. |
| `--seats-per-operation` | The default, and `UnderLoadIT`, keep the old 2. |
| Every fourth seed also deletes objects | It only adds load and a promise. Those seeds run differently now, but no test names a seed. |
| `ConsoleIT` stopped restarting the node that it kills | That saved seconds, but left nothing to show that the console's alarm ever clears. Restored. |
| `BenchIT`'s fleet goes straight to owners | It tests the benchmark's new option, and is no fault test. |

**Seed 1400**, replayed at the commit before the change. The owner refused four requests in five. The watcher got one 503 while the
detour was being found, and then 429 from every node that answered it, the owner included. With the link left whole, its first try
got 429 too. So an overload kept it out, as is allowed. But the new trial no longer had anyone *join* across the bad link, did not check
that its watcher had got in or stayed on that node, and gave a silent read ten times as many tries. Now the watcher must get in and
stay, every buyer must be served and a second watcher must join while the link is still cut, and only a 429 earns a quick retry.

**Five holds, then two.** The detour's push story was first tightened to five holds, while nothing that the relay sent
got through. That failed, and it was cut to two. That version was not kept, so the committed loop was run with five: **the test was wrong, not the system.** The
holds at 0, 2 and 4 s were pushed, and those at 6 and 8 s were not. An owner forgets a relay that has not probed for 5 s, and with only
that lease raised to 60 s all five arrived, so the detour was not at fault. No promise covers a node that cannot send at all, and its
watcher was behind, never wrong: it had the newest version 0.6 s after the silence ended. Two holds ask more than the one that the story
had before, but fewer than five, and nothing showed the lapse. So a second story was added beside it: five holds within the lease,
each pushed in 0.7 s, then one after it, which must arrive once the relay can probe again. The changes to `Trials` were read too:
they add demands, and take the quick retry away from all but a 429.

**Waits of 22 and 37 s** after two nodes were killed were no outages of that length. The report timed the return to *full strength*,
and called it a wait for service; it now says which. In the records, the longest silence of any show was 16.5 and 18.2 s, on shards
that had lost two of three voters. Most of that was the fault itself, and a JVM taking about 10 s to start on an overloaded machine. Shows answered
again within about 2 s of enough nodes being ready. The rest was the copying of replicas that repair had moved meanwhile.

### From a532462 to f5e00cf

Nothing in `faults/` or `plants/` changed. The rest was read by somebody who wrote none of it.

| change | verdict |
|---|---|
| The benchmark's watchers use TCP's keep-alive | As strict. A live kernel answers the probes, so a node that runs or is paused keeps its watchers, and must still bring each to the last version. One that moves is counted, and its version may not go back. But a host that is cut off from its watchers for 8 s now loses them, so such a run no longer shows them catching up in place. |
| The benchmark's audit passes over nodes that failed to answer | As strict. It changes only whom the listing is asked of. Every show is still listed whole, a wrong answer still counts, and 60 s with none still fails the run. Neither version demanded that each node answer. |
| The benchmark reuses its newest connection, naps for a refused crowd, and gives the provider 2,048 streams a connection and fewer compilers | Nothing that is checked changed. These make the generator cheaper, so figures from before and after them are not strictly comparable. |
| A seed draws 0 to 3 watchers for a show, not 0 to 2 | Stricter. |
| Every seed has a fan-out of 1 | **Weaker, and replaced.** It reached the new relaying, but no seed was left in which an owner pushes straight to two other nodes, as it does in any small cluster. Since 914fae1 a seed draws 1, 2 or the default of 20, which is stricter than before. |
| Four stories of a claimant that is far behind | Only added. They stand in for seed 46705, which any change to the code turns into another run. |
| The model lets a claimant borrow a snapshot | Stricter: a step and a case without its rule were added, and the one case that went, 3 epochs and 1 write, lies within both that replace it. |
| `CrowdsTest` and `BacklogTest` have other numbers | Neither is a fault test. The first now allows 10 ticks for a small crowd to get back in, not 50, and 100 for a large one, not 60: the same 110 in all. The second's waves take 8 ms, not 5, because the loop's limit went from 2 to 5 ms on purpose. |
