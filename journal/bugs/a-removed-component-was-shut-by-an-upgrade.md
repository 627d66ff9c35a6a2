# Upgrading only Holdfast shut the values that held a removed component

**Fixed.** What an earlier release let a jar remove counts as retired. Nothing was lost.

**How it showed.** The guide of fbaa771 let a jar remove a component without a word. [Later releases demand `@Retired`](038-a-removal-stopped-writes.md).
They still admitted that jar, since it had run before, but each value that held the component got 503 until somebody deployed another jar.

**The difficulty.** A jar that is merely older than a component lacks it too, and must wait. An object stores the same in both cases. Only the history of jars has their order:

- fbaa771 kept every version of a declaration, in the order of admission. A version has removed what an earlier one had, unless the last one has it again.
- The releases up to 2a26d29 forget a version that another supersedes, and *the version with the component supersedes the one without it*. We had not expected that: one start of such a release erases the evidence.
  But the jars' fingerprints keep their order, and the newest jar cannot be older than any component. So it has removed all that it lacks.

**Fix.** `EarlierRemovals` draws both conclusions from a history in the earlier form, and the history keeps them. Before a node loads an object, `RemovedComponents` has the jar's classes retire those names, just as the annotation would.
So an overwritten value is kept in `name#retired`, a jar that still has the component waits, and the next jar must say `@Retired`. The jar keeps its fingerprint.

| not taken | why |
|---|---|
| refuse the jar at start, and name the annotation | A compiled jar that followed its guide would stop working |
| only let reads ignore the component | A write would lose it, and would leave no mark, so a rollback would read a null that nobody wrote |
| hand the excuse to each cell and map | Messages, questions, calls and feeds would each need it too. The price of doing it by class is one table for the whole JVM |

**Tests.** `EarlierRemovalsTest`. On real processes, an auction that fbaa771 wrote gets 503 from 2a26d29, and is served by this build with the same jar.

**Limit.** Suppose that a release between the two has compacted the history, and that the cluster was rolled back from its newest jar. Nothing then shows a removal, so those values go on waiting, as they did under that release, until the newest jar runs or one says `@Retired`.

**What was tried for it.** We let every jar of such a history retire all that it lacks. Those values were then read, but three other tests of `EarlierRemovalsTest` failed: a jar that is merely older than a component no longer waited for it. So that was undone.
The history has only opaque fingerprints and the version with the component, whichever came first. `aRemovalCountsAsRetiredThoughItsHistoryWasCompactedAndRolledBack` is expected to fail.
