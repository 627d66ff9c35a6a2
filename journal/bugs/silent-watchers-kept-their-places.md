# Silent watchers kept their places

**Fixed.** For ten seconds after a newcomer is refused, a node pings its watchers, and closes those that do not answer.

**How it showed.** Connections that never read or spoke held every place on a quiet feed. Only a full socket ever closed a watcher, and a ping of two bytes every 20 s does not fill one.

**Found by** [the work on batches](../the-work-on-batches.md).

**Fix.** A watcher has three seconds to answer, after the time that a reader of 100 bytes a second would need for all that it was sent. A first version gave a flat three seconds.
That would have let any stranger have the honest slow readers closed, because a ping waits behind the messages.

**Test.** `WatchersTest.aWatcherThatAnswersNoPingLosesItsPlaceOnceOthersAreRefused`, and `aSlowWatcherWhosePingWaitsBehindItsMessagesKeepsItsPlace`.

**Cost.** A reader that has paused may lose its place while the node is full. A stranger who answers pings, or who drains a busy feed, looks like any other watcher, and can keep every place:
a limit for each address is the job of whatever stands in front.

The stranger who answers has [a file and a test](a-stranger-keeps-the-watchers-places.md).
