# Promises that became weaker, and pages that disagreed

A review at 2d95dd09 found 34 promises, limits and judges that had become weaker since f19c17e4, most after a failing run. It also found 27 contradictions between the documents.
Each was checked again at 353c4c5f, by reading the pages, the judges and, where they disagreed, the code. Nothing was run for it. The ids are those of [the list of promises](../faults/outside/promises.md).

A promise is *restored* if its bug is fixed. It is a *bug* if it is not, and the known issues then have it. It is *kept* if the weaker form is what a fix or a design costs, and the page that is named says so.

## What had become weaker

| # | id | what had changed | now |
|---|---|---|---|
| 1 | P197 | The backup might have a gap after any restart or new copy. | **Restored.** [What is not uploaded is part of the shard](the-backups-backlog.md). |
| 2 | P22, P124 | A turn that was given up put calls in doubt. | **Restored,** [with its tests](bugs/a-deploy-puts-open-calls-in-doubt.md). |
| 3 | P192, P73 | Writes were refused for up to 30 s while a service hung. | **Restored in part.** That change [was reverted](bugs/a-choked-provider-gets-holds-that-it-cannot-charge.md). [Admission by answers](admission-by-answers.md) instead bounds an object's open calls in an outage, as the guide's limits say. |
| 4 | P192 | New calls may queue for up to 5 s, not 3. | **Kept,** in the guide's limits. With less, sales stayed down after a takeover. |
| 5 | P119 | A backlog gives way, so more holds expire after an outage. | **Bug,** [narrowed](bugs/open-holds-waited-behind-expired-ones.md). |
| 6 | P118 | A `Retry-After` that only a lost owner heard is not kept to. | **Kept,** in the fault model, with [a proof](bugs/a-handover-forgot-a-retry-after.md). |
| 7 | P113 | After a change of owner, a call expires later. | **Kept,** in the guide. Otherwise [an answered call expires](bugs/an-answered-call-expired.md). |
| 8 | P177, P178 | A burst gets 429 after five seconds, and a request that returns does not go first. | **Kept,** in the architecture: [the earlier rule kept sales down](waiting-for-credits.md). That nobody is shed behind a small pool is a bug. |
| 9 | P1 | A machine that is restored with its memory is excluded. | **Kept,** in the fault model, and [named in the README](../README.md#known-issues) as a loss. |
| 10 | P91, P209 | New changes are refused after time has gone back by hours. | **[Bug](bugs/new-changes-are-refused-after-time-goes-back.md),** and the price of repeats that never run twice. |
| 11 | P67, P132, P287 | Maps with comparators, and many types in JSON, are refused. | **Kept** for new values, in the guide, since each had changed values. For programs of 0.1.0 it is [a bug](bugs/upgrades-that-need-a-step.md). |
| 12 | P149, P287 | A moved map needs its author's mark. | **Kept,** in upgrading.md, since half copies were read. For moves under 0.1.0 it is the same bug. |
| 13 | P185, P12 | The gate's wait and the longest stall left the figures. Two goals were eased. | **Restored in part.** [The gate's wait](../docs/performance.md#the-gates-wait) is back, from the runs that recorded it. **Still weaker:** recovery is timed to a p99 of 100 ms and not 10, and 40,000 holds a second have a goal of 25 ms and not 10. Even those are missed in some runs or all. |
| 14 | P20, P22, P113, P126 | A1 to A7 had lost their constants. | **Restored.** A2 has the stall's 300 ms, and A6 the confirmation's 500. The guide has those of A1 and A7. |
| 15 | P183 | A host is starved only if its outputs also wait. | **Kept,** in the runbook: 119 of 309 hosts had been on probation. A busy owner that is short of CPU now [gives way regardless](the-best-host.md). |
| 16 | P55 | `expect` ends when the node that was told stops. | **[Bug](bugs/limits-of-the-tools.md).** |
| 17 | P277, P267 | The heap may be 8 GB, and half of the reserve of files is lent. | **Kept,** in running.md and server/README.md. The larger heap has shown no gain. |
| 18 | P20 | 14,160 expired approvals were put down to the network. | **[Bug](bugs/approved-holds-expired-in-a-fleet.md),** until that is proved. |
| 19 | P198 | The loss of the newest files went unnoticed. | **Restored,** [but for a whole place that is put back](bugs/the-loss-of-the-newest-files-went-unnoticed.md). |
| 20 | P221 | A new owner with a slow clock could withdraw moments. | **[Restored](bugs/slow-clocks-after-an-outage-changed-old-moments.md).** |
| 21 | P202 | A stream stayed with a dead cluster's folder. | **Restored,** [but for a restore into another place](bugs/a-stream-stayed-with-a-dead-cluster.md). |
| 22 | P193, P194, P201 | One fast clock dated all writes late. A NUL became U+FFFD. Only 1 GiB of log is kept. | **Restored in part:** [the clock](the-backups-time.md) and [the NUL](bugs/two-keys-shared-one-row.md) are mended. The bound stays, in backup.md, since no write may wait for the place. |
| 23 | P250, P120, P79 | `check-app` did not say what needs restarts. JMX kept names. Compressed JSON got 400. Five types passed the check. | **Restored,** all four. That some changes need restarts stays, in upgrading.md. |
| 24 | P7 | Old reports of wrong answers left the known issues unexplained. | **Bug.** The README links to [all such reports](bugs/reports-that-were-never-explained.md). |
| 25 | P11, P58 | The README listed only wrong answers. | **Restored.** It has a line for each crash and security hole too. |
| 26 | P12, P14 | "When not to use it" gained four cases. | **Kept,** in the README. They are true of the design. |
| 27 | P22 | The outside judge excuses a stall that only the owner's log shows. | **Kept.** The contract has that cause, and [probes cannot see it](three-old-reports-settled.md#the-judges-blind-spot). Such holds are counted apart. |
| 28 | P197 | The outside judge excused gaps around a kill of all nodes. | **Restored.** It now reads moments from just there. |
| 29 | P194 to P202 | `--backup` could not run with wrong clocks or a rebuild. | **Restored.** [Its excuses](../faults/outside/README.md#what-the-judges-excuse) are the manual's second, and the gap between two backups. |
| 30 | P221, P194 | The simulator let a moment be withdrawn, and lack an entry of a later epoch. | **Restored in part.** [The first excuse is gone](stricter-judges-of-the-backup.md). `RestoreAudit` keeps the second, if that owner began after the moment by some clock. |
| 31 | P192 | The benchmark dates a charge by the provider's kernel. | **Kept,** in bench/README.md. [The old judge timed its own delay](bugs/a-cold-sale-charged-too-late.md). |
| 32 | P177 | `BacklogStoriesTest` no longer demands 15,000 refusals, and two tests went with their code. | **Kept.** They tested the design of row 8. `CreditsTest` and `LinesTest` test today's. |
| 33 | P208, P93 | A case left `StableOrderTest`. | **Kept,** in the changelog. Jackson 3.1 cannot write that type, and Spring Boot 3.5 needs that version. |
| 34 | P11 | The script that allowed 150 s to open 65,536 shards was deleted. | **Kept.** Speed belongs in benchmarks, and [`bench/shards.py`](../docs/performance.md#backups-the-change-stream-and-many-shards) times it. |

So ten are restored, two of those but for one case, and four more in part. Five are bugs, and fifteen are kept.

## Where the documents disagreed

| # | id | about | what ended it |
|---|---|---|---|
| 1 | P197 | whether any moment can be restored | The gaps were fixed. The README names the two causes that remain, and backup.md has them exactly. |
| 2 | P22 | a turn that is given up, as a cause of doubt | A fix. It is none. |
| 3 | P1 | whether a way to lose a write is known | The README says "within the fault model", and lists the ways beyond it. |
| 4 | P192 | whether holds that expire uncharged are wrong answers | They are, and all such lines are in the README. |
| 5 | P192, P73 | when writes are refused for calls | The guide's limits have each bound. `Destination` and faults/promises.md allow for them. |
| 6 | P28 | 50 minutes or an hour | [A fix](bugs/a-repeat-within-its-hour-got-412.md). A repeat gets its answer for the hour. |
| 7 | P257 | whether a view can be stale | It can, if a turn publishes a false change. The README says so, as the Javadoc does. |
| 8 | P246 | how far a failing jar gets | No further than the first nodes if it fails there. Otherwise all go back. faults/promises.md says both. |
| 9 | P204 | whether deploys need restarts | Some changes do, and the README says so. |
| 10 | P200 | whether a stream skips or repeats | It may repeat its last lines, and skips only at a restart. faults/promises.md was wrong. |
| 11 | P56 | a revived message | It is parked. The runbook and faults/promises.md were wrong. |
| 12 | P113 | attempts after a deadline | None may begin, and a pause can break that. It has left A6 for the known issues. |
| 13 | P156 | which old backups restore | Those of every release. backup.md links to the exception for other builds. |
| 14 | P173 | how often a watcher is checked | A fix. Both pages say at least once a minute. |
| 15 | P72 | which answers with no length are asked for again | All but one whole JSON value that is no bare number (`Call.bodyProvesItsEnd`). The Javadoc was wrong. |
| 16 | P126 | how late an answer in transit makes a timer | 950 ms, and more for the node's own stalls (`Transit`). The Javadoc and the guide's last sentence lacked that. |
| 17 | P18 | whether ids repeat | Only after a loss that goes unnoticed. API.md says so. |
| 18 | P185 | one show's limit | The README's figure is for HTTP/2. performance.md has the lower one for HTTP/1.1. |
| 19 | P239 | the stream's lag | A second or two at a quarter of the sale, and it cannot carry all of it. Each page says so or links there. |
| 20 | P268 | what an idle shard costs | Almost no CPU. The changelog was wrong. |
| 21 | P273 | `status` for a majority in one zone | It exits with 3 only while another zone has room (`CROWDED_IN_A_ZONE`). operating.md lacked that. |
| 22 | P288 | builds of different link versions | They refuse each other only if they share none. faults/promises.md was wrong. |
| 23 | P267 | the reserve of files | 2,000, of which half may be lent (`SocketBudget`). server/README.md lacked the loan. |
| 24 | P14 | whether the fleet has run | It has, on 309 hosts. faults/promises.md was out of date. |
| 25 | P212 | which commit 0.1.0 is | Many builds call themselves so, as the changelog says. performance.md names commits. |
| 26 | P8 | which rules the model has | protocol.md says "most", and spec/README.md lists the others, now with D9 to D11. |
| 27 | P104 | whether the admin token can run code | [A fix](bugs/the-admin-token-ran-code.md). It cannot. |
