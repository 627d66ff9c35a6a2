# A feed's backlog failed it, or froze other feeds

**Fixed. Found by** a tester of the speed work, with no fault, on real nodes at c623e1b5. A reading of that work had suspected the first case.

| how it showed | cause |
|---|---|
| A burst of 10,000 changes, whose folds took 1 ms each, closed its watcher with 1011, and the feed was barred for 46 s. | Up to sixteen pushes, of any number of changes, shared one call's two seconds. |
| At 2,000 such changes a second, watchers of another object got no frame for 19 to 91 s. | Their thread folded until the queue was empty, which it never was. |
| One watcher paused for 12 s, and all of that feed's on its node were closed with 1011. | The changes that it had missed came to 43 MB as JSON, over a message's limit. The view had 12 MB. |

**Fix.** One rule: what is too much to do by changes is done by a whole view, and fails nobody.

- A pass folds one feed for at most 200 ms, and may stop within a push (`Pass`). A queued view is still taken, or a joiner could get the copy that it replaces.
- A copy that is over 2 s behind, and loses ground, asks for the owner's view (`Mirror.isOutrun`). One that gains ground after a stall goes on by changes, so a crowd is not sent whole views for a pause.
- Changes that may lead to a view are tried for a second.
- A laggard whose changes are too large for a message, or take over half a second to decode, gets the whole view. The older half of what it missed is forgotten, so that those near it cost no more.

**What failed.** A first fix (37cb0770) let a push join a call only in its first 5 ms. That left one large push, and the frozen thread.

| the tester's scripts | before | after |
|---|---|---|
| [the burst](../../faults/outside/mended/a-burst-fails-a-sound-feed.py) | closed after 2.3 s | at the last version 0.8 s after it |
| [the other object's longest silence](../../faults/outside/mended/a-busy-fold-freezes-other-feeds.py) | 19 to 91 s | 0.3 s |
| [the laggard](../../faults/outside/mended/one-late-watcher-closes-all.py) | both closed | both stay open |

**Cost.** A reading of the clock for each change that is folded. Watchers of a feed that its folds cannot follow get a whole view every few seconds, and others on their thread wait 200 ms for each such feed.
A message that proves too large has been made in memory once.

**Tests.** Seven in `MirrorTest`, from `aPassFoldsOnlyForSoLong…` on, with a clock that the test moves. Six fail once the bounds are taken out, and the one about a joiner is for the other direction. `WatchersTest.slowFoldsThatHaveQueuedUpDoNotShareOneTimeLimit` and `aBurstThatOutrunsItsFoldsIsSkippedByAWholeView` use real threads.
