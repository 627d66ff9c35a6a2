# Slow watchers of a large show were closed

**Fixed for those who read 13 kB a second or more.** A slower one can still be closed, but only while its thread's memory for messages is full and others wait for it.

**How it showed.** Found by a tester of the feeds. Ten watchers a second joined a busy show whose map had a megabyte, and read at 50 kB a second. Two thirds were closed in the middle of their first map.

**Cause.** A newcomer needs a map as new as its arrival, so four were encoded a second, and each stayed in memory for 20 s. At the bound, [whoever took under half a megabyte a second](067-large-views.md)
was closed. Nor could those who waited share a map: the first to get one filled the room again.

**Fix.** The rules are in `Room`.

- From half the bound on, a watcher that needs a large view waits for others, for longer as the room fills and at most 4 s. All who have gathered share one message. So readers of one such map at 25 kB a second do not fill the default room, however many come. A first try, in which the wait reached 4 s only at the bound, was overrun by a sudden crowd at 32 kB a second.
- A view that is in memory already is sent to all for whom it is new enough, even when the room is full.
- One huge message keeps only those views waiting that do not fit beside it.
- From half the bound on, a watcher may take nothing for 10 s. The 2 s that it had at the bound were less than a slow reader needs before the kernel shows any progress.
- While others wait for room, a watcher has 10 s, and 10 more for each 128 KiB that it has taken.

**Tests.** `RoomTest`, and `WatchersTest.allWhoWaitedForRoomShareOneViewThatIsNewEnoughForEach`.

**Cost.** Beside many slow readers, a quick one waits up to 4 s for a large view. If slow readers of many large views fill the room, newcomers to others wait until one has finished, which at the least speed is 80 s for each megabyte.
A reader that has stopped is closed at half the bound, and at the bound it holds its room for 10 s, where it was 2.

**What is open.** Memory has a bound, so with enough views and slow enough readers somebody must wait or go. Without a least speed, a few strangers who read a trickle could keep everybody from every large view.
`RoomTest.aReaderOfFiveKilobytesASecondStaysToo` is expected to fail.
We looked at it again and changed nothing. A lower least speed only moves the line, and has newcomers wait 200 s for each megabyte where it is now 80. Keeping such messages on disk would move the bound, and let strangers fill that disk.

**A tester's attack on the latest fix.** We added 150 watchers that never read to the first case, and checked each first map's version. All 300 slow readers got their maps, and none of 363 maps was stale.

**Without the fix.** With the gathering and the sharing taken out, and the old limits put back, all eight cases of `RoomTest` that should pass failed, and so did the test in `WatchersTest`.
