# The runtime's layers and names

**The problem.** `runtime` had 47,500 lines in 24 packages, all side by side, and five pairs of them used each other. A reader had to learn
words of our own, such as `Books`, `Chore` and `Clerk`, and 22 names meant two or three classes each. The Java client had copies of the JSON rules.

One script made all the changes below, and changed no behaviour. It resolved each name as Java does, since `Courier`, `Pulse`, `Runner` and `Note` also name other
classes. It left `api`, the clients' public names, settings, metrics and all stored or sent bytes alone. Log lines name their class, so those names did change.

## What moved

| older files say | now |
|---|---|
| `runtime.codec` | the module `codec` |
| `Json` and its relatives in `runtime.app` | the module `json` |
| the client's copies of some of those | the module `json-rules`, which is compiled for Java 17 |
| `Rewriter`, `Reloader` and their relatives in `server.turn`; `HeapReserve` | the module `sandbox` |
| `Precedence`, `Kernel` | `host.thread` |
| `runtime.migration`, the `Former*` converters, `upgrade.Format1*` | `runtime.legacy` |
| `turn`, `containment` | under `runtime.object` |
| `parking` | under `runtime.queue` |
| `forward` | `runtime.routing` |
| `call`, `timer`, `message` | under `runtime.work` |
| `request`, `reply`, `listing`, `feed`, `socket` | under `runtime.serving` |
| `shard`, `inspect`, `Node` | under `runtime.node` |

`PackagesTest` has the order of the layers. It lists the uses that still go upward, and the packages of one layer that still use each other. Both lists may only shrink.
It reads class files, so it cannot see that `Invocation` uses a constant of `Await`.

| question | options | verdict |
|---|---|---|
| `PlainJson` uses the codec's `RecordCompiler`. | Move that class to `json`, or make `codec` a module below it. | `codec` used nothing else of the runtime, so it left whole. |
| How does the client share the rules? | A second source root, or a small module. | A source root would put the same classes into two jars, which a test with the testkit has side by side. |
| Is `legacy` a module? | A module, or a layer. | A layer. The converters write today's rows with today's classes, and `ShardLifecycle` runs them, so a module would need a port that nothing else uses. |
| Split `state` and `turn` further? | | Not done. Their classes share package-private members, which would have had to become public. |
| Rename `Lane` to `DurableQueue`? | | No. It is also in `CallLane`, `TimerLane`, `MessageLane` and some 700 variables, and `queue` already means other things beside them. |

## What the move upset

- `WireVersionTest` took the name of the class `Schema` into its fingerprint. It now uses the old name for that class, so every fingerprint stands.
- `DecoderFuzzTest` drew all its inputs from one stream, in the order of the decoders' names. In the new order none got through `ResponseCodec.read`, since hardly any field
  could be an HTTP status. Each decoder now has the stream from its start, and a field may be such a number.
- `Initializers`, `BoundariesTest` and `PackagesTest` choose classes by package, and would have dropped those that left in silence. They name the new modules.

## The names

Variables and comments followed these:

| older files say | now |
|---|---|
| `app.Blueprint` | `AppDefinition` |
| `app.Doorkeeper` | `CallerCheck` |
| `call.CallOutlets` | `CallSendBudgets` |
| `call.Courier` | `AnswerHandoff` |
| `call.Pulse` | `StallDetector` |
| `containment.Screen` | `QuarantineCheck` |
| `forward.Note` | `ForwardMessage` |
| `forward.Parcel` | `DetourFrame` |
| `listing.Clerk` | `ShardLister` |
| `message.Carrier` | `MessageDispatcher` |
| `queue.Agenda` | `WakeQueue` |
| `queue.Books` | `QueueSet` |
| `queue.Chore` | `SystemEvent` |
| `queue.ConvertedBooks` | `ConvertedQueueSet` |
| `queue.Outlet` | `SendBudget` |
| `queue.Runner` | `QueueConsumer` |
| `turn.Companion` | `InternalEventSource` |
| `turn.Letter` | `MailboxEntry` |
| `turn.Postbox` | `MailboxSender` |
| `turn.Tenure` | `OwnerConfirmation` |

These only tell two classes apart:

| older files say | now |
|---|---|
| `coordinator.Connection` | `EnsembleConnection` |
| `coordinator.Directory` | `NodeDirectory` |
| `coordinator.Layout` | `ZooKeeperLayout` |
| `coordinator.Watch` | `PathWatch` |
| `coordinator.ensemble.Activity` | `MemberActivity` |
| `coordinator.ensemble.Replay` | `EnsembleReplay` |
| `replication.Event` | `ReplicaEvent` |
| `call.TroubledCalls` | `TroubledCallScan` |
| `codec.Survey` | `ValueSurvey` |
| `forward.Flight` | `NodeFlight` |
| `forward.Silence` | `NodeSilence` |
| `parking.Replay` | `ParkedReplay` |
| `queue.Census` | `QueueCensus` |
| `state.KeyRanges` | `KeyRangeSet` |
| `server.call.Connection` | `CallConnection` |
| `server.call.Endpoint` | `CallEndpoint` |
| `server.call.Probe` | `LagProbe` |
| `server.http.Answer` | `HttpAnswer` |
| `server.link.Connection` | `PeerConnection` |
| `server.store.Batch` | `NativeBatch` |
| `server.store.Catalog` | `StoreCatalog` |
| `server.store.Generation` | `StoreGeneration` |
| `server.store.Table` | `TableFile` |
