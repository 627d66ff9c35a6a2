# A node that started with a fast clock dated the whole backup late

**Fixed.** Writes that an earlier release has dated late keep their dates.

**Found by** the feature's author, who put it into the manual.

**How it showed.** After one node had started with its clock far ahead, `--at` silently lacked all later writes until that time had come.

**Cause.** `LogClock` took the wall clock unchecked at a start, spread it to all nodes, and could never go back.

**Fix.** A node has no time until it hears one, or opens a shard. Peers send their clocks before they answer its first frame. See [the backup's time](../the-backups-time.md).
A cluster whose time is already ahead begins a new era once it has been upgraded. A reader refuses the dates that were leapt over.

**Old backups.** A reader knew such a leap by its own clock, by a later era, or by three files that showed the time standing still. If the wrong time had come before the upgrade, it could have none of these.
So in a format before 13 it now refuses every date in over five seconds without files, and gives the name by which to take that moment. A true outage of that time costs a second command.

**What is left.** While the fast clock ran, before it was put right, its files bore dates that came true later. Those few dates still give the earlier state, and nothing in the files shows it. `FlawedBackupsTest` expects that case to fail.

**Cost.** Format 13, and a listing or two for each run of a node when a command looks for a date.

**Tests.** `BackupClockStoriesTest.aNodeThatStartsWithAWrongClockMovesNoDate` and `aClusterThatStartedWithAllItsClocksAhead…`; `FlawedBackupsTest.datesThatAFastClockLeaptOver…`.
