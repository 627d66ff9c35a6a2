# Clocks that are set forward in an outage look like a longer outage

**Open, with no fix, if no node saw the step.**

**Found by** seeds of `simulate --backups`.

**How it shows.** Most clocks are a day behind. All nodes stop, and start with right clocks. A date in the day that the clocks left out gives the last moment before the stop, and is not refused. By the clocks that moment is right, but some of its writes were truly made after the date.

**What is fixed.** The same happened if the nodes had seen the correction, and most restarted within the 15 s for which they doubt it. A node now notes such a step on its disk, as a time in the next era, and takes the note back if the clocks return. A start with that note follows the step at once, unless it first hears a node whose time is settled.
A first version lacked that exception. An independent test showed that a node which had died while the clocks were briefly ahead then took a healthy cluster a day ahead, and so cost it dates. That can still happen if the others have just started too.

It also happened if two nodes started, and did not hear a third that had run on (seed 101976). That one now uploads word of the leap (`Witness`), and the dates are refused from then on.

**Why the rest stays.** If no node has noted the step, disks, files and clocks are byte for byte those of a cluster that had right clocks, and was down for a day. That cluster's dates must be given.
A note takes a look at most clocks and a write, and a stop can come sooner. A node that is cut off when the others start is to them one that is down, and may die before it hears of their leap.

**Tests.** `BackupClockStoriesTest.datesThatAllClocksLeftOut…` is expected to fail, and `soAreThoseThatTheyLeftOut…` has the fix.
`DateAudit` excuses later writes only at a date that was left out, and only if all nodes were down, or two started, while the backup was days behind. It withdraws the second excuse once the storm is over, if a node has run throughout.
