# Outboxes and timers

`PagedIndex` has since been replaced: see [batches.md](batches.md).

**Problem.** Calls, messages and timers are all rows that a turn adds and that the shard must work
through later, under any owner, for objects that may not be loaded. There may be millions: two
minutes of unpaid holds at 20,000 a second is 2.4 million timers.

**One structure for all three.** `PagedIndex` keeps the first rows in memory and the rest only in
the store. In the usual on-sale everything fits, and the store is never scanned. The hard part is
that the store lags the log, and the gate lags differently, so each page is corrected by a queue of
recent changes. Rows enter memory as outputs of their turn, so G1 needs no second implementation.

**Tombstones.** Nearly every row is deleted within a second. A new owner that scanned from the start
would cross all those not yet compacted before it found any work. We considered a range deletion now
and then, but those pile up in the store too. Instead the shard saves a floor every 4,096 changes,
and lowers it in the log *before* any row that would fall below it. The same record carries the
row count, so a backlog's bound holds after a takeover without counting it, to within that 4,096.

**One bad neighbour must not fill the window.** Rows that get nowhere (a blocked object, a call that
is always rejected, a receiver that is down) are set aside when they keep others out, and paged in
again a few seconds later. The first version could starve a pair of objects: its returning messages
inherited the back-off of the later ones, and were set aside again before they were tried. The test
of a blocked receiver found it.

**A provider that is down.** Back-off for each call is not enough when 20,000 of them are in memory.
After 64 failures in a row a node tries 50 a second until one is answered.

**Setting a timer does not read the store.** Almost every name is new. If one is not, the old row
stays in the index, finds when it comes due that it no longer matches, and is deleted.

**Parking.** A message that has failed four times is moved into its receiver, and later ones from
that sender queue behind it there. Leaving it at the sender would have been simpler, but its backlog
would in the end refuse the sender's own clients. Skipping it would break the order.

**What the simulator found.** Set-aside calls came back after a fixed delay. If the calls that took
their place were stuck too, but slow to show it, the window went back to the first lot every time,
and the calls behind both never left. Rows now come back only once some work has been finished past
them, or when the window keeps no work out.

**Distant timers stay on disk.** A hold's timer is due in minutes and cancelled in 200 ms, and the loop
put each into a tree and took it out again. Worse, once more were open than the window held, it emptied
as they were cancelled and was paged in again, over and over. Now rows that are over ten seconds off get a
sixteenth of the window, and are read back only three seconds before their time. So a hot show's horizon
soon lies below its new timers, and each costs the loop one comparison. This was not measured by itself.

**Commits.** 83094a1 has the first version. 5f108c5 and f2aaabf mended the setting aside of rows, and 8e5ab18 keeps
distant timers on disk.
