# Modules and names

**The problem.** `server` held a node, the coordinator and the command line, 37,000 lines in which anything could use anything. And the protocol's types had names of our own, so a reader who knew Raft could not find them.

## The modules

`coordinator` and `cli` are now modules. The coordinator also needs folders, TLS, versions and a way to halt, which a node needs too, so those went into a third, `host`.

| option | verdict |
|---|---|
| Only a test of packages, in one module | It would not keep ZooKeeper's or picocli's classes out of a node's code at compile time. |
| Move all of `process` into `host` | The coordinator uses two of its classes. The rest knows the runtime's limits. |
| **Three modules, and `PackagesTest` for the layers in them** | Chosen. The tests that run whole nodes use the operator's commands, so they moved to `cli`. |

`runtime` and `replication` have no such layers yet: their packages use each other in cycles.

**The move found a bug.** `DecoderFuzzTest` draws all its inputs from one seed, in the order of its decoders' names. The new names changed the inputs, and `SchemaHistory.decode` threw on a history that named a last jar and listed none.

## The names

| older files say | now |
|---|---|
| `Shipper`, `Shippers` | `FollowerProgress`, `ProgressTracker` |
| `Claimant`, `OwnerWatch` | `Candidate`, `FailureDetector` |
| the messages `Doubt`, `Gap`, `Invite`, `News` | `PreVote`, `AppendRejected`, `TimeoutNow`, `MetadataUpdate` |
| `ShardRecord`, `Tenure` | `ShardMetadata`, `Ownership` |
| `Tenant`, `Tenancy`, `ShardTenant` | `OwnershipListener`, `ShardLifecycle`, `ShardEngine` |
| `Copy`, `Ledger` | `ReplicaLog`, `GroupCommit` |
| `Borrower`, `Lender` | `LogFetcher`, `LogServer` |
| `Errand`, `Invocation`, `FrontDesk`, `Arrival` | `Invocation`, `PendingInvocation`, `Ingress`, `ExternalEvent` |
| `Director`, `Understudy`, `Checkpoints` | `WarmUpRunner`, `StubService`, `CancellationPoints` |
| durable, of an entry; fold, of the log; `Refold` | committed; apply; `Reapply` |
| patience; at leisure | time-out; lingering |

`Rehearsal` stays, since applications use it, and so do the clients' `patience` and the metrics that count folds. "Run" stays too: a script cannot tell it from the verb, and "incarnation" is taken. The model and some comments keep the old words.

Renaming by script went wrong twice. It [renamed a public type](bugs/a-rename-reached-the-public-api.md), and it missed settings that tests name in strings.
