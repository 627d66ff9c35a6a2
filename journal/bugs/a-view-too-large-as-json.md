# A view within its 8 MiB is never sent if its JSON is over 32 MiB

**Narrowed.** No watcher is shown anything false.

**How it showed.** Found by a tester of the clients. A view of 300,000 records took under 3 MB as stored. Each watcher was upgraded and then closed with no view, and so came back for ever. With 100,000 records each got its 12.8 MB.

**Cause.** The view's limit counts stored bytes, which have no names of components. A message to watchers has a limit of its own, 32 MiB, which no page stated. [The guide](../../docs/guide.md#limits) now does.

**Why it is open.** The limit now follows the heap, and is 64 MiB for the default one, which covers the tester's view (`FeedsTest.aViewWhoseJsonIsLargeIsSentByANodeThatHasRoomForIt`). But a message is made whole in memory, and JSON can be any number of times as large as what is stored, so no limit would cover every view.
Split such a view, or encode it yourself.

**Watchers are now told why.** A feed that fails on a relay closes them with 1011 and a reason, which for this limit has both sizes. They used to get 1012, as for a restart.
The Java client logs the reason, and the TypeScript client gives it to `onDisconnect`. Both still come back, since the view may shrink, and another node may have a larger heap. Sending a view in fragments was not tried.
See `WatchersTest.aWatcherIsToldThatItsViewIsTooLarge`, `HoldfastTest.aWatchLogsWhyANodeClosedIt` and `holdfast.test.js`.

**Test.** `FeedsTest.aViewWithinItsLimitIsSentHoweverLargeItsJson` is expected to fail.

**A tester's attack, at aca0e3f2.** The moved test was read, not run. It gained a control and stayed an expected failure, but covered the feeds alone and no longer a whole test cluster.
