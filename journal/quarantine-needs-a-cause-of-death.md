# Quarantine needs a cause of death: only a heap that ran out counts

**Decision.** An owner that is lost during a turn counts against that turn's event only if the node's next run says that its heap ran out.
Two such deaths quarantine the object. Any other loss leaves a suspect, which runs again at once. The price is that a handler
which calls `Runtime.halt` is no longer contained.

## The problem

[The first rule](containing-an-authors-mistakes.md#quarantine) took every lost owner for a death. [The check of Notebooks](notebooks.md) then broke `SERVICE`:
after a partition and a SIGTERM, a harmless object answered 503 for 72 s. In another run, starved nodes deposed each other, and objects were
quarantined before any process had ended. A hot show is always in a turn when its owner is lost, so no threshold could have mended this.
In a unit test, two plain takeovers were enough during a slow turn, and four during a quick one.

## The options

Only the last was built.

- **Accuse only a turn that has allocated much of the heap.** It misses one huge array, which is never allocated, and blames a turn that only makes garbage.
- **Catch `OutOfMemoryError`.** As before, any thread may get it, and a node that carries on may limp.
- **Have the next run tell the coordinator.** The news would reach other nodes through the publisher, which may be the second node to die.
- **Have the next run say it in its heartbeats.** They go to exactly the nodes that share its shards, are repeated anyway, and begin as soon as it can vote.

We had written that a dying process cannot say why it died. It can: the JVM runs the command in `-XX:OnOutOfMemoryError` before it exits.
Ours creates an empty file in the [data folder](bugs/quarantine-needed-the-run-folder.md). The log still says which event was running, and now names the run too.

The word comes only with the restart, and the second owner has died by then. With three replicas the shard reopens when the first of them is back, so a third
owner would die before the second had spoken. A trial therefore waits for that word, for at most a minute, but only once one heap is known to have run out.

## What we measured

Three real nodes with 256 MB heaps, each restarted when it died. Each figure is from one run.

| what happened | result |
|---|---|
| a timer, or a message, that fills the heap | quarantined after 2 deaths |
| a timer that asks for a 1 GB array | quarantined after 2 deaths |
| `kill -9` of two owners in turn, during one sleeping timer | not quarantined |
| the options and seed with which the check had failed | 12 faults, no promise broken |
| the default check of Notebooks | 32 faults, no promise broken |
| the simulator, which never runs out of heap | seeds 3000 to 5499 passed |

## Two other ways to stop a healthy object

**A service that answered with garbage** had its answers parked after four tries, and a retry only read the same garbage again. An unreadable answer
is the service's failure and not the handler's, so the call is now sent again for as long as that lasts. It counts as a failed attempt, for the alert.
Such calls back off one by one, but are not held to the low rate that a dead service gets.

**An owner suspended a stuck object** whose calls sat in a full backlog, and only an operator could end that. A unit test showed that a pause of the node during
any turn had the same effect, and so did a slow turn during an outage. Now a pause does not count towards a turn's time, nothing is suspended while the service is failing,
and the suspension ends after ten seconds. A turn that sticks again then leaves one more thread behind.

## What we left

[faults/promises.md](../faults/promises.md#the-api-for-authors) lists what is not contained. A fold and an authenticator run outside any log, so there is nothing
to hold an accusation. A share of the backlog of messages for each sender would need a stored count, written with every message.

## A wait for the log looked like overload

After two quick takeovers, an object's first turns wait until their accusations are durable. With both followers paused that never happens, the mailbox stood still, and
later requests got 429 where they should have waited. `TakeoverIT` showed it in two runs of two. We first took it for the bug above and expected that mend to cure it, which it did not.
The wait for the log that an object is in now adds nothing to the forecast of its queue (`Supervisor.awaitsLog`), and the bounds on bytes still hold.
At first such an object forecast no queue at all, which [hid a real overload](bugs/careful-turns-hid-an-overload.md).
