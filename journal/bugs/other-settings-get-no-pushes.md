# A node whose settings differ from the owner's gives its watchers no pushes

**Open.** They get the owner's whole view, up to a second late. Nothing false is shown. [A benchmark](../hosts-with-no-time-to-spare.md#two-mistakes-of-the-benchmarks) found it.

**Cause.** Settings are part of a build's fingerprint, and a relay folds changes only if it has the owner's.

**What was tried.** We let a relay fold whatever the fingerprint. A watcher was then sent a change that leads to `a`, where the owner's view was `A` (`StaleCopiesTest.aRelayWithOtherCodeThanTheOwnersShowsOnlyViewsThatTheOwnerMade`).
Leaving only some settings out has the same flaw: `define` may put any of them where a feed's code reads it, and a node cannot tell which.

**Test.** `StaleCopiesTest.aRelayWithOtherSettingsThanTheOwnersFoldsItsPushes` is expected to fail.
