# Attacking the fixes for lost data and wrong answers

**The problem.** The commits from 2a26d29 to 46842ac fix thirteen kinds of loss or wrong answer, and replace many tests. In earlier rounds about half of such fixes left a narrower bug.
So each fix got one independent attempt to break it, and each changed test was compared with the one that it replaced. All runs are of 46842ac, on a busy machine (load 30 to 100 on 32 cores).

## What broke

| find | cause | state when this was written |
|---|---|---|
| **An approved hold expires, with no fault of a node.** The status 200 and the whole approval arrive three seconds early, but the response does not end and its connection stays open. That took 3 of 3 holds, in each of two runs | The transport knows that an answer has begun, but the runtime hears only when the attempt ends. [We had called this a limit](attempt-outcomes.md), but the contract excuses only what cannot be told from silence | Open. The call must be in doubt from the answer's beginning |
| **Hanging refunds take every slot on a node that has sent no charge yet,** as after a takeover. 8,192 hung, and a charge waited 3.7 s, so a briefer hold would expire uncharged | `Dispatcher.slotsOf` keeps no reserve while it has seen only one kind. The test of that reserve sends a charge first | Open |
| **A record's `@JsonUnwrapped` getter was no longer unwrapped,** and the record read back with nulls | `AmbiguousValues` put a plain writer in the place of the unwrapping one | Fixed. Such a getter counts as marked |
| **A refusal's advice lost data.** With `@JsonIgnore` on `isPaid()`, the component `paid` was sent as 5 and read as null | Jackson then ignores that name when it reads. The test only wrote | Fixed. The advice is `@JsonProperty` on the one to send |
| **The test kit stopped timers while a service was down.** An hourly timer fired 0 to 19 times in a day, over 30 seeds | Nodes took a leap of the test's clock during an attempt for a jump, which causes doubt | Fixed. Attempts end before a leap (`LeapsTest`) |

## What held

| fix | attempt | result |
|---|---|---|
| Charges in doubt | Approvals 3 to 300 ms before the hold's time, with every repeat refused, through 25 pauses of 40 to 260 ms, a suspension, a SIGTERM, a kill and a pause of 5 s | All 3,860 holds were paid |
| | 100 cut approvals, half of them under 2a26d29, then an upgrade, a backup and a restore, beside 2,000 refused refunds | All stayed held and were then paid. Every refund came |
| | 23 other odd or broken forms of a 200, with every repeat refused | None expired |
| A queue for each kind | 12,000 hanging refunds on an owner that had charged | Charges left within 0.1 s |
| Compressed answers | gzip in chunks, with no length, cut, applied twice, and of 5 MB; raw deflate | Paid, or held until a readable repeat |
| Cut answers | A bare number cut in seven ways | The handler got only the whole number |
| Payments off | On a folder of 2a26d29, and on a restored backup | Refused, and the folder then opened with payments on |
| Moved cells | The five jars of two moves in a row, in random order, with writes, clears and deletions on 1,000 objects | 12,507 right answers, 7,041 waits, none wrong. Some jar served each object |
| Removed components | From fbaa771 through 2a26d29, where it got 503, then a write, a rollback and forward again | Served, and the older jar waited |
| The base path | Ten forms of an address in the TypeScript client | Kept or refused |
| A key's age | One key with times from 49 minutes behind to 4 ahead, on three nodes; times beyond; an application's own 412 | It ran once; 412; still a refusal |
| Reloading | Ten stops of a refill under a lock, read through a thread-local | A revoked token got 401 all 79 times |
| Strangers | Four spellings of the wildcard address; revoked watches across reloads, with large headers | Refused; closed within 58 s |
| Restored memory | An old disk with its run folder. We had no virtual machine to restore | Held |
| The late finds | 1,000 first maps of 50 kB in the Java client; 145 listings while state moved 8,058 times; a fold that alters its change | All right |

The nine outside cases of these bugs passed. So did `promise-check.py`, once each on the seeds 70913, 48127 and 93551: 591,306 requests and 92 faults. No run exercised P50.

## Lesser finds

- A stack overflow half way through an authenticator's refill admits a revoked token until the reload, which after an earlier overflow is up to a minute away.
- Two enum constants with the same `toString()` and no creator are sent alike.
- A getter that only turns a null into an empty list now fails its turn, and only once a null is sent. No check at start shows that.
- A `String` answer from an empty 200 with no length, over plain HTTP, is now asked for without end. A `Void` one is read.
- The first change of a TypeScript client whose clock is an hour slow ends in `OutcomeUnknown`. So does one with a `keyTime`, if the clock is an hour fast.

## Tests that became weaker

The three judges of expiry (the simulator's, `holdfast check` and `ExpiryAudit`) are stricter than before, but for the causes of doubt that the contract allows. So is `TimeOutStormTest`.
Most changed tests demanded an expiry that the contract now forbids. These changes go beyond what it demands:

| test | change | verdict |
|---|---|---|
| `FailingNeighboursTest` | An inherited charge among failing calls of its own kind had 1.1 to 2 s, and has 1,000 s. Its case of a handler that throws is gone | The old limits now fail, since no call is hurried for its timer. The contract sets no bound, but this one would hide a far slower queue |
| `FailingKindTest`, `InheritedCallsTest`, `LastChancesTest` (deleted) | A repeat had 0.5 to 2 s after a recovery, and has 4 s | The same cause. Four seconds is the longest back-off |
| `UntriedCallsTest` | Deleted whole | Three of its tests still pass, and have no successor: doubt after an accepted loss, and two of a backlog's rate |
| `ApplicationLoaderTest`, `CheckpointsIT` | Large allocations that fitted the heap had to finish, and must now be stopped. A `catch` gave its own 401, and now gets 500 | Reversed, as [the price of reloading](reloading-after-a-stop.md). `ReloaderTest` covers every lock that the deleted cases did |
| `MergedFieldsTest` | Four tests of merging became one of its refusal | A class with `@JsonMerge` that worked now gets 500 |
| Both clients' tests of a key that expires while credentials are fetched | Deleted | That was `NotRun`. It is now sent, and a node's 412 makes it `OutcomeUnknown` |
| `PaymentsIT` | The balancer is off | Needed, since a move now keeps a hold |
| `FaithfulnessTest`, `TestClusterTest` | Their ticks guard no call | Harmless. The old forms pass with the mended test kit |

Two later changes were checked too:

- **`LingeringFlushStoriesTest` (8fe8d5f) is as strict.** The old story failed under one of six salts, at its precondition and before the trial: its twenty holds had run far past the slow checkpoint. The new one passes under all six, and fails under all six without the wait in `Trials.awaitSoundCluster`.
- **The checker's client (4fb356e)** records an answer that it has read before it closes the connection. No assertion or limit changed. We only read this one.

## A wrong guess

Our first model of moved cells reported 457 wrong answers. The model was wrong: the test kit goes on repeating a request that got 503, as it says, so those writes took effect under a later jar.
