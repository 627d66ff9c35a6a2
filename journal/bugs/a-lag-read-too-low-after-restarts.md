# News that had been held up set a node's time back

**Fixed.**

**Found by** seeds 731509067, 5075 and 954500609 of `simulate --backups`.

**How it showed.** Just after restarts, a node said that the backup was 411 ms behind, when a restore would have lost 2,665 ms. In the other seeds, nodes dated their writes two and five seconds early.

**Cause.** The first frames that a node got had been held up, by a cut or by its own pause. It took their time for the present, and for settled. It then passed that on to each node that started.

**Fix.** A node whose own clock is over a second ahead of its first news doubts that news. It settles only once it has heard the time again, a period later.
Until a majority has been heard again, its lag goes by its own clock, up to the time for which it has run.

**Cost.** A node that starts with a fast clock shows its uptime as the lag until it hears a majority twice, which takes five seconds at most. If it writes before that, those dates are refused.

**Tests.** `ReadBackStoriesTest.newsThatWasHeldUp…` and `BackupClockStoriesTest.newsThatWasHeldUp…`.
