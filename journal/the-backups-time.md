# The backup's time

## The problem

One number both orders the backup's entries and dates them. As an order it must never go back. As a date it must, once a wrong clock has been put right.
It was the greatest time that any node had believed, so one mistake lasted until that time had come. Three bugs came of that:
[a start with a fast clock](bugs/a-fast-clock-at-a-start-dated-the-backup-late.md), [a step on a node that was cut off](bugs/a-cut-off-nodes-clock-drops-writes-from-the-backup.md),
and [a pruner that took the leap for age](bugs/a-corrected-clock-erases-the-backups-past.md).

## The rule

**The time runs by the monotonic clock, and leaves that course only as far as a majority's wall clocks demand. A step begins a new era.**

It goes forward only to what a majority has reached, and back only to what a majority has not passed. Two majorities share a node, so no two nodes pull it opposite ways.
A reading that was delayed only seems slow. So a step also needs the node's own clock, and must last longer than any reading is kept.

| for a majority that is wrong | why not |
|---|---|
| never follow a step | the clocks may have been wrong *before* it. And a start with all clocks ahead looks just like an outage |
| refuse `--at` until the time has come | 40 days with no moment but the newest |
| begin a new backup | every shard needs a base, every stream restarts, and the time is in the shards' heads |
| each file says how far the time is from the clocks | a new header, and every time that is printed must be looked up |
| **eras: the time is the era times 2^42, plus the date** | chosen. A step back is a leap forward, which claims, notices, cursors and files' names already bear |

The names have room for 226 eras. In a new era each owner logs one entry, so that any shard can tell the era after an outage. A node writes no file until it knows it.

## A date and its moment

`Calendar` gives a date's moment if exactly one era was vouched for at that date. It leaves out an era that was entered and left by opposite steps, and a stretch with no files that later clocks refute.
Seed 347 showed that the sides of a partition change eras at different times, so it also leaves out a date at which some node was in another era.
It does not try to give such moments their true dates: an idle node's files tell a step's size only to five seconds.

A cluster whose clocks were *always* ahead, and are then put right, keeps its earlier dates. Refusing those would have cost a week of moments for any one correction, and for a majority that is briefly slow.

## The retention

`Retention` adds up only time in which files were written, and [that since the last](bugs/a-full-place-was-never-pruned.md). That needs no wall clock, and treats a leap, an era and an outage alike.
It probes twice for each roll, and does not list a week of files.

## What is left

- After an outage it starts from [the time on the disks](bugs/slow-clocks-after-an-outage-changed-old-moments.md). If the clocks then disagree, it runs on from there, and [those dates are refused](bugs/disagreeing-clocks-dated-writes-early.md). The stream still prints them.
- [Clocks that are set forward in an outage](bugs/clocks-set-forward-in-an-outage.md) look like a longer one.
- A node that opens a shard and has heard no other clock goes by its own. With few heard, it goes by the slowest. So [two wrong clocks that start apart](bugs/two-slow-clocks-that-start-apart.md) from all others act like a majority.
- While most clocks are wrong by less than the time for which they have been, and until they are put right, a date gives the moment that they showed it. Nothing could know better.

## What the audit allows

`RestoreAudit` lets a moment have writes from up to a second after its date. That cannot go. A node whose clock is wrong knows the time only from its peers' readings, and cannot know how late they come. It could refuse all its dates, but the manual promises them, to within that second.

Seeds showed that the audit was wrong both ways. It allowed the slowest clock's whole error, where the manual allows one wrong clock a second. And it allowed no delay on top of an error that most clocks shared, so it failed moments for 16 ms.
It now allows the second slowest clock's error, and a second more, or less if no clock was that wrong, or no two readings differed by that much.
We tried to allow that second only while clocks disagree with each other. Seed 100246 refuted it: a node that starts while *all* clocks are briefly wrong also has only its peers' late word. It judges no moment that is in doubt, since `DateAudit` checks that no date gives one.

`awaitTrueDates` waited for longer than some seeds' retention, and so asked for dates that had rightly been removed. It now asks a copy of the place from which nothing has been.
