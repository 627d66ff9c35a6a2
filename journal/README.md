# The journal

Why Holdfast is as it is. Each file tells of one decision or one search for bugs: the problem, the options, what was
measured, and what we got wrong. [The architecture](../docs/architecture.md) and [the protocol](../docs/protocol.md) say what is true now, and define the rules
(G3, T2, D1) that these files cite. Older files use older names for some types and packages: see [the first renaming](modules-and-names.md) and [the second](layers-and-names.md).

A file tells what was known when it was written. Most of its figures are single runs, good for choosing between designs
and no more, and were often taken just before their commit was rebased. The figures that count are in
[performance.md](../docs/performance.md). Where a design that lost was committed, its file names the commit. The rest
were only weighed, or tried and thrown away.

## The decisions that stand

Read these first. The sections after this one list every file by topic, including designs that have since been replaced.

| decision | why |
|---|---|
| [Apply a write at once, and gate its outputs](the-main-job.md) | One commit at a time cannot carry a sale. |
| [Objects share a shard's epoch, and shards share a node's log](shards.md) | Takeovers and syncs do not grow with the number of objects. |
| [ZooKeeper grants epochs](choosing-a-coordinator.md), and [its record is the promise](the-record-is-the-promise.md) | No vote can be lost with a disk, and no write waits for the coordinator. |
| [Any voter may claim, and fetches what it lacks](takeover.md) | A claim is settled before the logs are compared. |
| [A disk must prove that it is current](trusting-a-disk.md) | Disks come back empty or old. |
| [A lost coordinator is rebuilt from the nodes](rebuilding-the-coordinator.md) | A restored copy could name voters that were replaced. |
| [A replica catches up from an archive, or one frozen snapshot](catching-up-from-disk.md) | A hot shard outran its snapshots. |
| [Replicas lie in copysets](placement.md), and [a hot shard moves by itself](an-unannounced-sale.md) | Few sets of failures shut a shard, and sales come unannounced. |
| [One loop runs the protocol](one-loop.md) and [most HTTP](threads-of-a-request.md), with turns beside it | It needs no locks, and a handler cannot stop heartbeats. |
| [The batch, and not the turn, is logged and gated](batches-as-the-unit.md) | Many turns share one entry and one place at the gate. |
| [Timers, calls](durable-queues.md) and [messages](messages-in-their-senders-queue.md) are rows of their object | They commit with their turn, and one mechanism carries all three. |
| [A timer waits while a call that it guards is in doubt](calls-in-doubt.md) | A hold must not expire after its charge was approved. |
| [Every answer under a client's key is kept](kept-refusals.md) | A duplicate of a refused request may still be on its way. |
| [A log of our own](write-ahead-log.md), and RocksDB [behind a write-back](sieving-the-folds.md) | Only the log is on the gate's path, and short-lived rows never reach RocksDB. |
| [Stored values are matched by name](stored-schemas.md) | An application can be upgraded and rolled back with no migration. |
| [Relays serve watchers, who have a version and no queue](feeds.md) | A crowd costs its object nothing. |
| [Waiting clients](replies-that-wait.md) and [sockets](two-way-sockets.md) stay on their entry nodes | They outlive a takeover. |
| [Only new work is refused](one-rule-for-overload.md), after [a wait where it comes in](waiting-for-credits.md) | The owner's time goes to work that it can finish. |
| [A crowd's reads are answered from a view, after one probe](reads-from-a-view.md) | They cost the object little, and are never stale. |
| [Nodes upload a dated log](continuous-backup.md) | One mechanism gives the backup, any past moment and the change stream. |
| [A deploy switches class loaders](deploying-a-jar.md) | No node restarts, and no socket drops. |
| [Shards do not split](growing-without-splits.md), and [idle ones rest](idle-shards.md) | A cluster can start with many, and a restore multiplies them. |
| [An author's mistakes are contained](containing-an-authors-mistakes.md) | One handler must not stop a node. |
| [Production code runs in a seeded simulator](simulator.md), and [real processes are judged from outside](history-check.md) | A failure can be replayed, and what is not simulated is still checked. |
| [The benchmark is open loop, and checks every answer](the-sale-benchmark.md) | Otherwise it hides stalls, or times wrong answers. |

## The shape of the system

- [The object engine](the-object-engine.md): batches, and calls, messages and timers as queues of their object.
- [The main job](the-main-job.md): the target, why one commit at a time cannot meet it, and what gates and fencing taught us.
- [Shards](shards.md): why objects share an epoch, and shards share a log.
- [One loop](one-loop.md): one thread for the protocol, the gates and the links, with turns beside it.
- [The build](build.md): one command on a machine with the wrong JDK.
- [The runtime's layers and names](layers-and-names.md): what left `runtime`, its layers, and a table of old and new names.
- [Modules and names](modules-and-names.md): what left `server`, and today's names for the types that older files here mention.
- [Checks of the first engine](checks-of-the-first-engine.md): the long check, power cuts and seeds, at each commit that had them.
- [Tests side by side](parallel-tests.md): one build, and jobs on cores of their own. [A cold cluster on two cores](a-cold-cluster-on-two-cores.md) failed one of them.

## Replication

- [Catching up from disk](catching-up-from-disk.md): an archive of entries, and frozen snapshots. It replaced the two designs for snapshots below.
- [A busy owner](a-busy-owner.md): patience with a stall when no follower is better.
- [Fewer syncs and packets](fewer-syncs-and-packets.md): what rides on other traffic, and what did not pay.
- [The record is the promise](the-record-is-the-promise.md): why no promise is written to disk.
- [Takeover and handover](takeover.md): who claims, why a claimant now fetches, a handover that is never final, and where the time goes after a kill.
- [A follower sends the snapshot](a-follower-sends-the-snapshot.md): a busy owner reads nothing, and a takeover starts nothing over.
- [Faults at the full rate](faults-at-the-full-rate.md): what each fault of a node costs the whole sale, its causes, and the cures that were tried.
- [Failing at peak](failing-at-peak.md): what each fault costs in the middle of a sale, a slow owner, and a simulator with a capacity.
- [When to trust a disk](trusting-a-disk.md): a mark outside the data folder shows a disk that came back old.
- [Snapshots that freeze nothing](snapshots-without-freezing.md): copying a shard that keeps growing, and how fast.
- [A snapshot that starts over](a-snapshot-that-starts-over.md): pinning the entries that a replica needs while it catches up, and what that does not cure.
- [Links](links.md): one connection for a pair of nodes, and how its death is noticed.

## Objects

- [The batch is the unit](batches-as-the-unit.md): one entry and one place at the gate for many turns.
- [Garbage in the hot turn](garbage-in-the-hot-turn.md): why trimming it gained nothing.
- [An object's tables](an-objects-tables.md), and [their layout and its migration](the-layout-and-its-migration.md). [What a row costs a busy object](what-a-row-costs.md). [Rows that die young, and a pipeline around the turn](rows-that-die-young.md). [Young timers, and rows that pass](young-timers-and-passing-rows.md). [One budget for all that objects hold](one-budget-for-objects.md).
- [Plain records skip Jackson](plain-json.md): a subset of JSON that gives up, and refuses nothing.
- [The turn's machinery](the-turns-machinery.md): shared wake-ups, spinning, and a pipeline that gained nothing.
- [A second stage for a busy object](a-second-stage.md): what can leave a turn, and why the loop does not encode. [Fetching the next turns' memory together](fetching-ahead.md).
- [Encoding a turn's rows as it commits](rows-encoded-at-commit.md): where the hot thread misses its caches, what six small steps gained, and the JVM's flags again.
- [A timer in its call's record](a-timer-in-its-calls-record.md): what it would gain, and why the two stay apart.
- [Durable queues](durable-queues.md): calls and timers as rows of their object.
- [What the queues cost a busy object](what-the-queues-cost.md), and [recovering from a service's outage](recovering-from-an-outage.md).
- [Messages in their sender's queue](messages-in-their-senders-queue.md), and [what a ticket costs](what-a-ticket-costs.md).
- [An API for all of HTTP](the-http-api.md): headers, forms and real calls. [Replies that wait](replies-that-wait.md), and [two-way sockets](two-way-sockets.md).
- [Calls in doubt](calls-in-doubt.md): the one rule that keeps an approved hold from expiring, and [the outcomes of an attempt](attempt-outcomes.md) that it rests on. [One thread that stalls](one-thread-that-stalls.md) causes no doubt, and nor does [an approval in the network](an-approval-in-the-network.md).
- [Answers that are never denied](answers-that-are-never-denied.md): why an answered call no longer expires.
- [Calls wait in one place](calls-wait-in-one-place.md): a service's limit on connections comes under the rules of fairness.
- [Names, and what other programs send](names-and-other-programs-input.md): following a service's address, and reading its answers with one meaning.
- [JSON admits a list of types](a-list-of-json-types.md), after three rounds of mending single values.
- [Refusing maps, and marking copies](refusing-maps-and-marking-copies.md): two guesses that gave wrong answers, and are deleted.
- [An object's catalog](an-objects-catalog.md): noticing a moved cell without a scan.
- [A key's age](a-keys-age.md): why nodes judge it, and not the client's clock.
- [Forgotten keys' dates](forgotten-keys-dates.md): why no clock can make a repeat run twice.
- [The object API](the-object-api.md): handlers declared in the constructor, and refusals as values.
- [Schemas by name](stored-schemas.md): changing stored records, what old code keeps, the check at start, and text that did not read back.
- [A call's request is a stored value](call-requests.md): why its JSON is never read back, and the 31 bytes that this costs.
- [Unknown components without guessing](unknown-components-without-guessing.md): why old code refuses to change an element of a list, and what is still lost.
- [Carrying components by place](carrying-components-by-place.md): parts that a constructor rebuilds, one class that becomes two, and feed versions that survive a deletion by an older jar.
- [Turns and their gates](turns-and-gates.md): a gate for each object, and admission by forecast.
- [Threads for turns](turn-threads.md): a small pool that outgrows its stuck threads.
- [Forwarding and keys](forwarding-and-keys.md): resending only on evidence, and three ways to charge a refused buyer.
- [Every answer under a client's key is kept](kept-refusals.md): why no header can mark a repeat, and a refusal in 66 bytes.
- [Detours](detours.md): reaching an owner through one of its voters.
- [Outboxes and timers](outboxes-and-timers.md): one paged index for calls, messages and timers.
- [Message numbers that survive a loss](message-numbers-after-a-loss.md): numbering by tenure, and ids that never repeat.
- [New calls and retries take turns](new-calls-and-retries.md): refunds that waited behind thousands of failing charges.
- [Outside calls](call-transport.md): pools for HTTP/1.1 and HTTP/2, and why the owner sends its own.
- [Feeds](feeds.md): a watcher has a version and no queue; what 50,000 of them cost.
- [Reads from a view](reads-from-a-view.md): one probe speaks for a node's whole crowd, and why that is not the watchers' copy.
- [A version does not identify a view](stale-views.md): the stamp on a relay's copy, for upgrades, losses and withdrawn views.
- [Folding a change only onto its own view](folding-changes.md): stamps on pushes, relays with other code, and probes that pass a crowd.
- [A rollback does not restore a stamp](stamps-after-a-rollback.md): the build that last wrote an object, and changes made while a view was withdrawn.
- [Bounding scans, pages and the write-back's age](bounded-scans.md): large values, and listing after many deletions.
- [Deleting and listing](deleting-and-listing.md): a prefix for each life of an object.
- [How a show is stored](larkfield-state.md): Larkfield's pages of seats.
- [The testkit and the clients](testkit-and-clients.md): tests on the simulator's world, and a client's three errors.
- [A client for Java 17](a-client-for-java-17.md): which Jackson it asks for, so that Spring Boot can run it.
- [A client claims an outcome only when it is certain](certain-outcomes.md): hidden repeats, keys that merged, and framing.
- [A change keeps its object across upgrades](routes-across-upgrades.md): a moved route defeated the idempotency key.
- [Proving that a change never left the client](proving-that-a-change-never-left.md): TLS renegotiation, 421, and `key_reused` after an honest repeat.
- [Idempotency keys across callers, and across a change of authenticator](keys-across-callers.md): when another caller's use of a key is refused.
- [`status` looks again before it calls a handover an outage](status-during-a-handover.md): why one census is not enough.
- [Heartbeats for watchers in browsers](watch-heartbeats.md): leaving a node that has fallen silent.

## Storage

- [Sorted runs and prefix filters](sorted-runs-and-prefix-filters.md): cheap applies, and cheap loads of absent objects.
- [What the store costs](what-the-store-costs.md), and [loading without it](loading-without-the-store.md).
- [Old backups](old-backups.md): restoring every earlier format.
- [The write-ahead log](write-ahead-log.md): recycled segments, direct I/O, and telling a tear from damage.
- [The state store](state-store.md): RocksDB, the first design of folds, and what counts as damage.
- [Sieving the folds](sieving-the-folds.md): keeping short-lived keys out of RocksDB.
- [Backup and restore](backup.md): a consistent cut that holds only the outboxes.
- [The backup's time](the-backups-time.md): a majority of clocks, eras, and a retention that no leap can use up.
- [Continuous backup](continuous-backup.md): dating the log, idle shards that cost nothing, and a deposed owner that goes on vouching.
- [The stored cursor is the only truth](the-stored-cursor-is-the-truth.md): the change stream's transactions, and a lease that is only advice.
- [The backup's backlog](the-backups-backlog.md): entries that store themselves, so that no restart leaves a gap.
- [Reading the backup back](reading-the-backup-back.md): one node finds the true lag and the lost files, and what that costs in requests.
- [What a restore must prove](what-a-restore-must-prove.md): a shard that opened with part of its backup, a forgotten jar, and what `accept-loss` says.
- [A restore is bound to one cluster](restore-is-bound-to-one-cluster.md): a cluster that was replaced during a restore, and jars that were admitted before the backup's schemas arrived.
- [Damaged backups, and losses after a restore](damaged-backups-and-later-losses.md): a checksum over every byte, and remembering which shards have opened.

## The fleet

- [Choosing a coordinator](choosing-a-coordinator.md): ZooKeeper, and what it did with 1,000 clients.
- [What is kept in ZooKeeper](coordinator.md): unknown outcomes, and a map that a thousand nodes can read.
- [The coordinator's own disks](coordinator-disks.md): a member that comes back old must not vote (D6).
- [Rebuilding the coordinator](rebuilding-the-coordinator.md): from the records that nodes keep, when all its disks are lost (R1 to R6).
- [A rebuilt record is provisional](provisional-records.md): why a rebuild that missed disks deletes nothing and can be repeated, and the one case that no disk can detect.
- [Placement](placement.md): copysets, built in rounds. [Placement by machine](placement-by-machine.md) spreads them within a zone.
- [Repair and balancing](balancing.md): no master, and one rule for evenness and hot shards.
- [Planning beside the loop](planning-beside-the-loop.md): the balancer on a thread of its own, built and yet to be tested.
- [A full host on probation](probation.md): why it was handed back each shard that it lost, and no longer is.
- [When a node is cut off](cut-off-nodes.md): failing its probes without making every node fail them.
- [A sale that nobody announced](an-unannounced-sale.md): counting demand where it enters, and a move in a second.
- [A write in the fleet](a-write-in-the-fleet.md): what it costs, and each lever's own gain. [Rides and waves](rides-and-waves.md): fewer packets, and why no schedule halves the CPU.
- [Leaving a swamped host](leaving-a-swamped-host.md): a pause, starved machines, and 1,000 hosts on paper. [Too many resets](too-many-resets.md) made a provider hang up.
- [Hosts with no time to spare](hosts-with-no-time-to-spare.md): what fills a small host in a sale, and each cure.
- [From 12 nodes to 1,000](the-fleet.md): what broke at each step.
- [Idle and nearly idle nodes](idle-and-nearly-idle.md): their CPU, memory and packets.
- [Idle shards](idle-shards.md): no tick, burst or heartbeat walks them, and what many shards still cost. [Healing many shards](healing-many-shards.md).
- [Growing without splits](growing-without-splits.md): why online splits are given up, and how a restore multiplies the count.

## Speed, and too much load

- [Admission by answers](admission-by-answers.md): one rule for the calls that a node takes on, and a bound in an outage.
- [Answers behind a lost packet](answers-behind-a-lost-packet.md): how a timely approval can still come too late.
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md): a calm sale and a double one by stage and by thread, and what stands in the way.
- [Carrying the sale](carrying-the-sale.md): the whole sale after each step of the new engine, and where the bottleneck went.
- [The threads of a request](threads-of-a-request.md): HTTP on the loop, turns on the loop, and a thread for a hot object.
- [What a crowd of watchers costs](what-a-crowd-costs.md) and [calls by the batch](calls-by-the-batch.md).
- [Generated codecs](generated-codecs.md), [objects that are used once](objects-that-are-used-once.md) and [a fuller rehearsal](a-fuller-rehearsal.md).
- [What was not tuned for](what-was-not-tuned-for.md), beside the released build.
- [One rule for overload](one-rule-for-overload.md), and [throttling a crowd](throttling-a-crowd.md) where it comes in.
- [Ending an overload](ending-an-overload.md) when its cause ends, and [gathering a crowd's requests](gathering-requests.md) in a fleet.
- [Overload at the full rate](overload-at-the-full-rate.md): reading ahead, pacing a crowd by its calls, and what an outage still costs.
- [A crowd that comes back](a-crowd-that-comes-back.md): why shedding collapsed the sale, and when not to refuse.
- [Waiting for credits](waiting-for-credits.md): a crowd waits where it came in, in place of four controllers that refused it.
- [When the provider returns](when-the-provider-returns.md): refunds behind the backlog, a slow start for a crowd of objects, and answers without seeks.
- [Coming back from a fault](coming-back-from-a-fault.md): what kept the full sale down before it had credits.
- [Calls in time](calls-in-time.md): calls lag so that buyers need not, and a short outage loses no hold.
- [Room to catch up](room-to-catch-up.md): each fault at the full rate, and why the sale took so long to come back.
- [Connections for a show that is behind](connections-for-a-show-that-is-behind.md): a full provider's idle connections, and the time between two calls.
- [A starved sale](a-starved-sale.md): it waits only for cores. A longer linger gains, priorities and kept cores do not, and the short host's stalls are the disk's.
- [Watchers yield to buyers](watchers-yield-to-buyers.md), [what a busy feed costs a node with few watchers](folding-for-few-watchers.md), and [the store in a starved sale](the-store-in-a-starved-sale.md).
- [A hot show goes to its best host](the-best-host.md): one ranking for takeovers, stops and evacuations, and its runs among 33 hosts.
- [The full size, with hosts that are ranked](the-full-size-with-ranking.md): where the time goes among 309 hosts, which now carry the sale.
- [The speed work, judged](the-speed-work-judged.md): every run in turn with 2d95dd09, and what stands in the way of each miss.
- [The first engine's figures](the-first-engines-figures.md): every run up to 2a26d29, the peers and the fleet included.
- [The benchmark](benchmark-design.md): how not to measure itself, nor time wrong answers.
- [The sale](the-sale-benchmark.md): a benchmark with all of the contract's traffic, and how its own clock was made fair.
- [The baseline](baseline.md): the first version that was right, and how slow it was.
- [The hot turn](the-hot-turn.md): profiles of the one thread that limits a show, and the choice of collector.
- [Beside the hot turn](beside-the-hot-turn.md): cores that run at half speed, buyers before answers, who gets a core, and the collector.
- [Starting warm](cold-start.md): a rehearsal, against the AOT cache and compiler flags.
- [Beats](beats.md): fewer wake-ups, and what they cost in waiting.
- [Three other designs](three-other-designs.md): io_uring, RocksDB's log and turns on the loop, built and dropped.
- [Shedding a crowd](overload.md): refusing at the owner, at the other nodes and at the load balancer, and telling a crowd from a stall.
- [The observer's share](the-observer.md): two thirds of the slow requests came while the benchmark scraped the nodes.
- [One heap, one budget](one-heap.md): adding up all the bounds. [A heap that follows the machine](a-heap-that-follows-the-machine.md): one rule for nodes and local clusters.
- [An ordinary second](an-ordinary-second.md): a request's time hop by hop, the linger, and what makes a bad second.
- [What a crowd shares](what-a-crowd-shares.md): a linger that grows with it, and less spinning.
- [The slow seconds](the-slow-seconds.md): the core that takes the disk's interrupts, trims of the native heap, and a rehearsal in the wrong format.
- [What undoes a rehearsal](what-undoes-a-rehearsal.md): what traps really cost a successor, three that were cured, and a heap that is touched later.
- [A compiled method guesses wrong only once](guessing-once.md): a node used to lose its fastest code just as it fell behind.
- [Tracing the sale's tail](tracing-the-tails.md): where slow requests wait, traps, pinned threads, and a rehearsal that ends by its work.
- [Timing the release](timing-the-release.md): every last run, five new seeds, the peers, and why neither pinning nor a pipeline is in use. [The figures of 0.1.0](the-figures-of-0.1.0.md) sum it up. [Figures of earlier builds](figures-of-earlier-builds.md) were not taken again.
- [Huge pages](huge-pages.md): what a cache miss costs, and why ZGC stays.
- [Memory outside the heap](memory-outside-the-heap.md): what grew in a long sale, and why `malloc` gets eight arenas.
- [What a stranger can make a node hold](what-a-stranger-can-hold.md): connections, replies in transit, threads and descriptors, and whom to close.
- [What strangers leave behind](what-strangers-leave-behind.md): JSON field names, objects' own fields, pings and log lines.

## Operating

- [Upgrading Holdfast](upgrading-holdfast.md), [the release](the-release.md), [seeing the data](seeing-the-data.md) and [ordinary hosting](ordinary-hosting.md).
- [An operator's trial](an-operators-trial.md): a project, an incident, an export and an upgrade, by a model that had only the archive.
- [Where the time goes](where-the-time-goes.md): the main job at full size, phase by phase and beside the hardware's limits, and how its sale collapsed.
- [The fleet, with room](the-fleet-with-room.md): clearing a hot show's next owner, and judging a host by its waits, on 33 machines.
- [Deploying a jar](deploying-a-jar.md): a switch of class loaders in place of restarts, and which jar a starting node runs.
- [One record of jars](one-record-of-jars.md): restarts as orders, who runs a jar first, and the way back.
- [A deploy in the middle of the sale](a-deploy-in-the-sale.md): no rehearsal on a busy node, and no whole views for its watchers.
- [Reloading after a stop](reloading-after-a-stop.md): a new class loader in place of guesses about which code may be stopped.
- [Checking callers again](checking-callers-again.md): revoked tokens, and nodes with no authenticator.
- [HTTP and the admin port](http-and-admin.md): bounds for a whole server, and a health check that is never stale.
- [The operator's commands](operators-commands.md): making it hard to lose data by hand.
- [Watching a cluster](watching-a-cluster.md): the console, alerts and traces.
- [Security](security.md): one switch for every port; configuration and the release.
- [Containing an author's mistakes](containing-an-authors-mistakes.md): one guard, quarantine, parking, suspension and the bulkhead.
- [Quarantine needs a cause of death](quarantine-needs-a-cause-of-death.md): why innocent objects were stopped, and how a node says that its heap ran out.
- [Blaming the right object](blaming-the-right-object.md): overlapping trials, runaway messages, large blocked requests, and a resume that outlasts its owner.
- [Three old reports of wrong answers](three-old-reports-settled.md): the verdicts, and the stalls that the judge could not see.

## Checking, and what it found

- [Tests across the new engine](tests-across-the-new-engine.md): which were replaced, which limits were missed, and three reviews of that.
- [Attacking the fixes](attacking-the-fixes.md): two more ways for a good hold to expire, and tests that had been loosened.
- [Wrong clocks, cut links and full disks together](attacking-with-clocks-links-and-disks.md): no loss in a running cluster, and four ways to keep a wrong clock's time.
- [Storms and hours](storms-and-hours-at-2d95dd09.md): three million requests under overlapping faults, and two ways for a hold to look late.
- [The clients in a browser](the-clients-in-a-browser.md): behind TLS and proxies no change ran twice, but eight things went wrong.
- [Two checks that could not be staged](two-checks-that-could-not-be-staged.md), and their heirs.
- [The mended backup from outside](the-mended-backup-from-outside.md): a restart during an unmount, and a stream that saw a gap where there was none.
- [Stricter judges of the backup](stricter-judges-of-the-backup.md): excuses that were taken back, and their verdicts.
- [An independent test of deploys](an-independent-test-of-deploys.md): five ways to be left in the wrong state, and the verdicts on replaced tests.
- [A test of admission by answers](a-test-of-admission-by-answers.md): two providers that it misjudges.
- [A record at c623e1b5](a-record-at-c623e1b5.md): no loss in 13 runs with faults, and three bugs of calls.
- [Replaying the speed work](replaying-the-speed-work.md): four million requests against plain maps, and three bugs of feeds.
- [The backup and deploys at c623e1b5](the-backup-and-deploys-at-c623e1b5.md): seven bugs, with three coordinators and restores of restored clusters.
- [Disks and deploys from outside](disks-and-deploys-from-outside.md): what the fixes to full disks and to a jar's defaults broke.
- [Five changed tests, checked](five-changed-tests-checked.md): none was weaker, and one was tightened.
- [The fixes to calls, tried](the-fixes-to-calls-tried.md): three regressions, and two providers that are still misjudged.
- [Trying the guards and the changed judges](trying-the-guards-and-the-changed-judges.md): a fix that halted every node, and one judge that is kinder than its promise.
- [The long runs at c623e1b5](the-long-runs-at-c623e1b5.md): 60,000 seeds, the outside cases, and a quarter of the long check.
- [Promises that became weaker](promises-that-became-weaker.md): what became of 34, and of 27 contradictions between the documents.
- [A record through sieges](a-record-through-sieges.md): no loss through power cuts, exhausted disks and an operator's orders.
- [The fixes to the backup and disks, tried](the-fixes-to-the-backup-and-disks-tried.md): a wrong moment after a step of the clocks, and a snapshot that was refused.
- [Upgrades and the runbook, from outside](upgrades-and-the-runbook-from-outside.md): the data of two releases, and the operator's procedures by their words.
- [Late fixes to deploys and the backup, tried](a-test-of-late-fixes-to-deploys-and-the-backup.md): two regressions, and an outage that counts towards the retention.
- [Providers with room, and thousands of shards](providers-with-room.md): a fix to admission that shut a sale for good.
- [Attacking young timers, views and deploys](attacking-young-timers-and-deploys.md): no loss, and three ways to be left on a bad jar.
- [Judging charges in doubt](judging-charges-in-doubt.md): what excuses a late hold, in four judges.
- [Old reports, staged again](old-reports-staged-again.md): expired and late holds whose causes had only been guessed.
- [Checks at rest](checks-at-rest.md): comparing an object's rows with everything that is derived from them.
- [The simulator](simulator.md): making sure that it can fail.
- [Bugs found by the simulator](bugs-found-by-the-simulator.md): eight, with how rare each was.
- [The last durable mark](the-last-durable-mark.md): one seed in 10,000, in which two nodes waited for each other.
- [The model](the-model.md): one bug, and one rule that is stronger than it need be.
- [The history check](history-check.md): judging real processes from outside, and the verdicts on changed fault tests.
- [Notebooks](notebooks.md): checking deletion, listing, questions, upgrades and both clients under faults.
- [Separate machines](separate-machines.md): clocks, cold memory and power cuts.
- [Bugs found by review](bugs-found-by-review.md): bounds that held for each part and not for their sum.
- [A review of the faster turn, and of deploys](a-review-of-the-faster-turn.md): what was suspected, and which tests changed.
- [Bugs found from outside](bugs): a hundred that were reproduced at fbaa771, and those that their fixes led to, each in a file of its own. The first hundred are numbered.
- [The work on batches](the-work-on-batches.md): a rewrite that never passed CI, where it is kept, and which of its fixes came over.
- [The stories under new salts](bugs/salts-on-the-new-engine.md): three delays in the balancer, and stories that passed by luck.
- [What the fixes cost](what-the-fixes-cost.md): speed, formats and availability, before and after those bugs were fixed.
- [What the fixes since 0.1.0 cost](what-the-fixes-since-0.1.0-cost.md): the sale and plain holds, in turn with the release.
