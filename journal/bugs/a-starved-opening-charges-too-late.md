# A starved cluster grants short holds that it charges too late

**Open.** Found while staging [an old report](the-audit-listed-shows-too-soon.md), with that file's command: three cold nodes had about one core between them, for 6,000 requests a second and holds of 3 s.

| build | runs | holds that expired before their charges came |
|---|---|---|
| 2d95dd09 | 3 | none, but these runs granted at most 13 holds a second |
| f9a9bec9, or one just after it | 4 | 7 in a run of 30 s that granted 112 a second, 80 in one that granted 40, and none in two that granted under 4 |

The seven came 8 to 38 ms late, and three of the eighty that we looked at 6 to 8 s late. The audit found each of them charged and refunded in the end.

**Cause.** Not traced. They were due in the first ten seconds. The provider shared those cores, so it may have been slow to accept its connections. These runs do not tell whether it is new.

Since [writes outwait a stall](a-stall-got-buyers-refused.md), two runs on one core granted about 13,000 and 12,000 holds, and the audit found none charged late. That proves no fix, since half of the earlier runs had none either.
Some of it no rule can prevent: a node that is denied the CPU for a hold's whole time, just after it has granted that hold, sends its charge late.

**Test.** [A script](../../faults/outside/open/slow/a-starved-opening-charges-too-late.py), which shows it in some runs only.
