# Notebooks: checking deletion, listing, questions, upgrades and both clients under faults

**The decision.** `holdfast check` runs a second application, Notebooks, after Larkfield. It is built as two jars, is upgraded
from one to the other between faults, and is driven only through the real Java and TypeScript clients. Each saved turn of a notebook
reports itself to an archive object, and the judge uses that archive as the order of changes. [faults/README.md](../faults/README.md#notebooks-the-checks-own-application) describes the verdicts.

**The problem.** Checks from outside found wrong answers at 7a7a7a1 in retries, stored values and feeds, after the long check had
passed 20 million operations. Larkfield uses no deletion, listing or question, it was never upgraded under faults, and the check
spoke HTTP itself. So nothing ever compared what a client told its caller with what had happened.

## The choices

**The order of changes.** Larkfield's ledger is its final listing, because holds are never forgotten. A deletion destroys that evidence.
I did not try a search for a linearization, for the reason in [the history check](history-check.md). Nor does the judge rely on feed versions, which leap at
a deletion. A turn's messages are delivered even if it deletes its object, so the archive has the whole history. That makes the ledger depend on messages,
which are themselves under test. The judge therefore takes from it only the order of the tokens and the jar that ran each turn, and works out every
state from the requests. A message that is lost, doubled or reordered then contradicts the replies.

**Two jars from one set of handlers.** Each jar compiles the same handlers with its own `Records.java`. Components of the same type trade places, so
a codec that reads by position gives wrong values and not just errors. Each jar also signs what it writes, in a component that the other lacks. The model
keeps both signatures, which is how it knows what a write by the other jar had to preserve.

**Going back to the old code.** In a plain rolling upgrade, objects mostly move from old nodes to new ones. So each upgraded node but the last
is struck again once it owns a notebook. The report counts the reads that could have shown a lost component: 28 in one run of `NotebooksIT`, and 725 in a
default run.

**The TypeScript client** runs in a Node process and takes commands on a pipe. The times are read on the Java side, before the command is written
and after the result is read. The delay can hide a stale read but cannot invent one, and there is still only one clock.

**In turn, not side by side.** Two clusters at once would double the cores that a default run needs. One after the other doubles its time.

## Can it fail?

Each verdict fails on a doctored record in `faults/src/test/java/dev/holdfast/faults/check/notebooks`. The check was also run three times against the server and
clients of 7a7a7a1, on three nodes at 300 operations a second. It then still passed the clients' `repeat` option, and accepted their weaker rule for `NotRun`.

1. Without the upgrade, with 6 faults.
2. With the upgrade, and 14 faults. Reading by position spoiled so much that it hid the bugs in feeds.
3. As 2, but with no half surrogate pairs, and with a second jar that only appended components.

| known bug | verdict | run | violations |
|---|---|---|---|
| A refused key later succeeds. | `OUTCOMES`, `AT_MOST_ONCE` | all | 83 and 72 in run 3 |
| A client says `NotRun` of a saved turn that answered 408. | `OUTCOMES` | all | 135 in run 3 |
| The Java client merges keys that differ outside ASCII. | `CONTRACT`, for a 422 on a new key | all | 88 in run 3 |
| Half a surrogate pair is stored as `?`, and replaces another entry. | `VALUES`, `VIEWS`, `ONE_ORDER` | 1 | 9,189, 7,121 and 77 |
| Swapped components are read by position. | `VALUES`, `QUESTIONS` | 2 | 20,118 and 3,557 |
| Old code drops a new component. | `UNKNOWN_FIELDS` | 3 | 548 |
| A call that is under way is never answered after its record gains a `long`. | `CALLS` | 2, 3 | 56 and 49 |
| New watchers get the old code's view. | `VIEWS` | 3 | 10, and 3 watchers were left with it |
| New watchers get a withdrawn view. | `VIEWS` | 3 | 114 |

Run 3 had about 1,000 more violations of `VALUES` and `UNKNOWN_FIELDS` that are not counted here. Its makeshift second jar wrote both signatures, which the model does not expect.
The check does not catch a 204 with a body, which Notebooks never sends, nor anything that needs a backup, an accepted loss or a proxy that repeats requests.

Once values were stored by name, and before the keys, clients and feeds were mended, a run broke only `OUTCOMES`, `AT_MOST_ONCE`, `CONTRACT` and `VIEWS`.

## Runs of the mended system

| options | calls of the clients | faults | verdict |
|---|---|---|---|
| the defaults, seed 368079052 | 56,877 | 31 | no promise broken |
| `--tls --faults 70`, seed 54265596, at a load average of about 85 on 32 cores | 106,641 | 70 | no promise broken, but see below |
| `--tls --faults 9 --nodes 3 --coordinators 1`, seed 106293558, with the two changes below | 26,436 | 4 | **`SERVICE` broken**, by a quarantine |

The second run passed, and its counts showed two things that its verdict did not.

**Innocent objects were quarantined.** In the first ten seconds the cold nodes were starved, one was stopping on SIGTERM, and shards changed owner
up to nine times. Two notebooks were quarantined "because 2 owners ended" before any process had ended, and an archive soon after. One answered 503 for 72 s, until its last trial.
It seems that an owner which is only deposed during a slow turn counts as one that the turn killed. `SERVICE` should have failed, but the probe that began just before the minute was up was
retried by its client for 15 s, and so saw the object come back. The probes now give up after 5 s.
The third run then failed in the same way. After a partition and a SIGTERM of two nodes in turn, `lasting2` was quarantined for a feed's probe, and answered 503 for 72 s.
Notebooks has no handler that can harm a node. The bug has since been [mended](quarantine-needs-a-cause-of-death.md).

**The TypeScript client did little for half of the run.** A quarter of all calls ended as `OutcomeUnknown`, most of them that client's. In a second run with TLS, Node's one thread was busy
all the time and held up to 1,600 descriptors, since each call that times out closes its connection and the next needs a handshake. For a while the load sent a call through the Java client when 32 were under way in Node. The client has since been [mended](bugs/typescript-client-chokes-on-handshakes.md).
