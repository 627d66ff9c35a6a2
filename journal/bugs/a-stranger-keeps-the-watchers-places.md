# A stranger who answers pings keeps every watcher's place

**This is open.** Whoever may watch a feed can take all of a node's places for watchers, and keep them. Newcomers get 429. Requests and calls go on, and those who already watch keep their places.

**Found by** the work on the fix for silent watchers, which left it. Only its test has shown it.

**Cause.** Places go to whoever comes first, and there is no limit for each address or caller.

**What was tried.** Watchers that [answer no ping](silent-watchers-kept-their-places.md) now lose their places. A limit for each address was not attempted: behind a proxy all buyers have one address, and it would refuse them. That limit belongs in the proxy.

**Test.** `WatchersTest.oneStrangerWhoAnswersPingsCannotKeepEveryPlace` is expected to fail. There is no fix, and so no cost.
