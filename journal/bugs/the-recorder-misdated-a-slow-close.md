# The outside check blamed a node for a slow watcher's close, because it misdated that close

**The recorder was wrong, and the nodes were not.** It now asks the kernel when the node's end of a slow watcher's connection closed.

**How it showed.** Found by two testers who ran `promise-check.py`. It flagged P39 twice with seed 7731, and once with seed 91378 over TLS. In the last, a slow watcher read its close 32 s after its node was killed,
and its last message was from 5.2 s before that node's fault. [The earlier mend](slow-watcher-closed.md) dated a close by the last message, and allowed 5 s. The testers guessed at a mistake of the recorder's, but did not prove it.

**The experiment.** The recorder's own watchers followed a show of about 110 changes a second on three real nodes, over TLS. Eight slow ones had joined one node at different times before it was killed.
The kernel showed all eight connections open until the kill, and closed within 0.2 s of it. They read that close 6 to 79 s later, and the old judge flagged three.

**Cause.** A slow watcher's last message does not date its close, for two reasons.

- Python's TLS transport throws away what it has not yet decrypted, if the connection ends while reading is paused. Five of the eight lost 1,500 to 3,000 messages so, and two of those were flagged.
  We decrypted what was thrown away. Each time it ran on to the last version that a prompt watcher of that node got, or the one before, so the node had sent it all.
- A node sends nothing to a watcher whose buffers are full, and lets it catch up later. That is how we read the third flag: the two oldest watchers both got nothing from after their first 64 s.

The kept record of seed 91378 fits the first: its last message dates from the moment at which the watcher last took anything from its transport. The record of seed 7731 was not examined.

**Fix.** For each slow watcher, the recorder asks ten times a second whether the node's socket is still established. That works however full the buffers are, and sends nothing on the connection.
The close is then judged exactly as a prompt watcher's is, and the excuse by the last message is gone. So a fault that comes after a slow watcher's close no longer excuses it, as one could before.
An older record has no such dates, so `--judge` may flag its slow watchers, and still flags that of seed 91378.

**It can still fail.** In the same experiment a proxy wronged five watchers of healthy nodes. Both judges were given the same record.

| watcher | old judge | new judge |
|---|---|---|
| eight slow ones and a prompt one, whose node was killed | P39 for three | held |
| a slow one of a healthy node | held | held |
| a slow one and a prompt one, closed for no cause | P39 | P39 |
| a slow one, closed for no cause 25 s before its node was killed | P39 | P39 |
| a slow one and a prompt one, left silent | P38 | P38 |

Without TLS nothing was thrown away, and the new judge gave the same verdicts. Seed 91378 was then run again over TLS with the new recorder, and held, through 25 faults and 820 observations of P39.
That shows only that the recorder works, since a seed does not fix how threads interleave.

**Cost.** None to the system. On a kernel without `sock_diag`, a slow watcher's close is dated by when it is read, and can be flagged wrongly.

**The check of the replacement.** A tester who had not written it repeated the experiment, and both judges flagged all five wronged watchers. The new one is more lenient in one way: it excuses a slow watcher's close for up to 20 s after its node's fault has healed, as it always did a prompt watcher's. It is stricter about later faults. The tester accepted it.
