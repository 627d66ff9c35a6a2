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

## False alarms

- A node "stopped by itself" in mid-pause. Its log showed an orderly stop, in the second in which the
  shell that had started the check in the background exited. A two-process experiment showed that
  shell's exit signalling whatever was stopped. Start long runs with `setsid`.
- Two healthy coordinator members once took 21 s to elect a leader. The proxy was then accepting
  connections to ports where nobody listened and closing them, and ZooKeeper retries a refusal but not a
  close. That is the likely cause, though it was not proved. The library now refuses as a dead port does.
- A test demanded that a request to a stuck object wait or get 503. It got 429, which the contract allows.
  It now demands no definite answer, and that a refused request never ran.
