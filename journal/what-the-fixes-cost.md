# What the fixes cost

**The [fixes](bugs) cost 8 to 13% more processor time in steady service, and about 20% in a sale with a takeover. The p99 of single holds rose by about a millisecond.
The p99 of a sale at 8,000 holds a second was at least twice as high, but the host was busier in those runs, so we cannot say how much of that is ours.** We did not trace it. Nothing was tuned.

Each row is three runs of each commit, in turn, on a virtual machine with 32 EPYC cores that ran nothing else. Times are in milliseconds, and every answer of every run was right.

| | | fbaa771 | after | at |
|---|---|---|---|---|
| `bench holds --duration 15s` | p99 | 4.00; 4.38; 3.84 | 4.74; 6.34; 4.96 | e5fba43 |
| | the servers' cores | 4.03; 4.17; 3.90 | 4.35; 4.40; 4.40 | |
| `bench sale --rate 8000 --duration 30s` | p99 | 32.4; 33.5; 32.1 | 223; **3,686**; 62.5 | e5fba43 |
| | the servers' cores | 15.9; 16.1; 15.7 | 17.9; 17.9; 18.0 | |
| | seconds that the host withheld | 1; 7; 1 | 10; 54; 39 | |
| `bench sale --rate 5000 --watchers 5000 --duration 20s --at 8s:kill-owner` | the longest stall | 221; 180; 239 | 231; 265; 174 | aca0e3f |
| | p99 | 115; 116; 153 | 171; 231; 98.8 | |
| | the servers' cores | 10.3; 10.2; 10.3 | 12.6; 12.6; 11.8 | |

Earlier measurements, of fewer fixes, showed about half that cost.

| | | fbaa771 | after | at |
|---|---|---|---|---|
| `bench holds --duration 15s` | p99 | 4.22; 4.35; 4.93 | 4.67; 4.13; 4.86 | a4cb282 |
| | the servers' cores | 4.16; 4.22; 4.02 | 4.35; 4.28; 4.51 | |
| `bench sale --rate 8000 --duration 30s` | p99 | 179; 48.1; 14.7 | 191; 45.1; 47.9 | f7e1649 |
| | the servers' cores | 15.9; 15.8; 15.9 | 16.8; 16.4; 16.3 | |
| | seconds that the host withheld | 83; 52; 4 | 38; 5; 27 | |
| `bench sale --rate 5000 --watchers 5000 --duration 20s --at 8s:kill-owner` | the longest stall | 205; 165; 243 | 136; **765**; 190 | 124aef8 |
| | p99 | 130; 116; 140 | 177; **643**; 114 | |
| | the servers' cores | 11.0; 10.3; 10.2 | 12.8; 11.5; 11.2 | |

The host was busy during the sale at 8,000, so its p99 says little. In the calmest run of each commit it was 14.7 before and 45.1 after, which may be a real cost.
At a4cb282 the sale with the kill had a p99 of 4.0 to 5.4 s. That was [a bug of the fixes](bugs/requests-wait-after-a-takeover.md), which this measurement found.

The later fixes cost nothing that we could tell from noise in that sale. In the second after the kill, the hot show's p99 was 311, 311 and 274 at 59f0a8b, and 261, 297 and 256 at 4965c29.
The whole run, with its load, took 1,087, 1,012 and 1,019 seconds of processor time, and then 1,029, 1,032 and 1,029.

From fd075b4 to 50b9371 we again saw no cost in that sale. Its p99 was 173, 124 and 598 before, and 131, 174 and 157 after. The longest stall was 204, 216 and 700, and then 185, 233 and 222.
The whole run took 1,116, 1,020 and 1,053 seconds of processor time, and then 1,057, 1,060 and 1,071.

## Formats

| what changed | what it means |
|---|---|
| The link's version is 7 | Stop every node before you start any on the new build |
| A shard's record [notes its last takeovers](bugs/a-revived-message-passed-for-a-repeat.md) | Each takeover or handover writes to the coordinator once more, and an earlier build cannot read such a record |
| A node checks the format of a backup | `backup` must be [of the nodes' format](bugs/a-backup-had-its-commands-format.md) |
| Data folders and backups have format 5 | The older ones are read. [An earlier build refuses the new ones](bugs/an-earlier-build-opened-a-later-folder.md), so going back needs a backup that it made |
| `restore` checks the format of the nodes | It [refuses the nodes of every earlier build](bugs/restore-did-not-ask-the-nodes-format.md) |
| The marks of nodes and of the coordinator's members are new | The first start costs what a reboot does ([021](bugs/021-old-disk-with-its-run-folder.md)) |
| The report for a rebuild has format 3 | `rebuild-coordinator` must be of the nodes' build |

## Availability

| when | what now waits, or is refused |
|---|---|
| After a takeover or a stall | An object's timers wait for calls that may have been answered, and its requests for its overdue timers ([001](bugs/001-approved-hold-expires.md)) |
| After a takeover with a backlog of calls that were sent and not answered | That wait lasts until they have been repeated, [however long that takes](bugs/expiry-behind-a-backlog.md) |
| After a takeover, at a service that is down or hangs | Each call that a timer waits for is sent once at the full rate, and a kind of call that hangs gets only part of the last eighth of the slots ([more](bugs/failing-calls-expire-approved-holds.md)) |
| On SIGTERM | A node with calls under way, or clients that read slowly, takes up to 6.5 s to stop |
| When an answer has been dropped, or its handler has thrown | Its object's timers [wait for the repeat](bugs/a-missed-answer-found-no-slot.md), however long that needs a slot or room |
| After a resume | An object's requests wait while a parked timer [needs another jar](bugs/a-resume-let-a-later-timer-pass.md) or [an answer](bugs/a-resume-passed-a-waiting-answer.md) |
| When an application's code spins or hoards under a `finally` | It [is no longer stopped](bugs/stopped-half-way.md), and can restart its node. A hoarder [gets an error](bugs/a-catch-shielded-a-greedy-authenticator.md) unless it may hold a lock |
| After a rollback of the application | An object whose value the older jar does not wholly know answers 503 until a jar that does is back ([035](bugs/035-old-code-gave-away-components.md)) |
| When a jar replaces a feed, or follows a rollback and has lost a cell | It is refused until `app.retired` names [the feed](bugs/a-renamed-feed-overwrote-paid-holds.md) or [the cell](bugs/a-rollback-hid-a-rename.md) |
| After a takeover, at a service that refuses some calls with a status | Timers in doubt [wait for connections to it](bugs/a-repeat-queued-behind-refunds.md), for ten seconds at most |
| When parked events are retried | One that still throws [gets 4 or 8 tries](bugs/a-resume-gave-an-answer-one-try.md), and its object's timers wait about 1.4 s for them |
| When a body for a plain class lacks a primitive | It [gets 400](bugs/keys-and-fields-were-guessed.md), unless the field has a default other than zero or is marked as optional |
| When a run folder can be changed by its group | The node does not start until that is taken away |
| During a rolling upgrade | Watchers of a busy JSON feed [get whole views](bugs/another-builds-changes.md), and a node that is cut off from the coordinator [cannot speak to a peer on a new jar](bugs/a-jar-was-forgotten.md) |
| While a follower cannot reach the coordinator | If it has heard of the last takeover only from a peer, and must cut its log or take a snapshot, it [does not catch up](bugs/a-paused-witness.md) |
| When the coordinator or most disks of a shard have gone back in time | Nodes stop, or the shard stays shut, until an operator acts ([020](bugs/020-a-rolled-back-coordinator.md), [025](bugs/025-all-disks-rolled-back.md)) |

Each bug's own file has its smaller costs, most of which were not measured apart.
