# A healthy node seemed to close a very slow watcher

**We could not make a node do that, and the record was probably misread.** The run's seed was not kept, so this is not proof.

**How it showed.** Once, a check under faults found that a watcher which had read about 300 bytes a second for two minutes was closed, though its node had met no fault in the 20 s before.

**What we tried.** Two such readers watched a feed of about a hundred changes a second, on three real nodes without the fixes of [067](067-large-views.md). The one on a healthy node was still connected after 150 s.
The other's node was killed after 8 s, and that reader saw the end after 82 s, once it had worked through its own buffers. The check notes a close when the reader reaches it, so it can blame a node that was hurt long before.

**What was real.** A node gave a watcher five minutes for one message, even one that kept reading. That time now runs from the last progress (see 067). The 20 s in `FeedLimits` only space the pings.
A slow watcher is still closed while its thread has too much memory pinned, as [security.md](../../docs/security.md) says.

**Review.** We read the rules for closing again, and found none that closes a watcher whose socket keeps taking bytes on a thread that is not under pressure. The trial was not repeated.

**The judge was wrong, and is mended.** A later record showed it: a node that was cut off closed its watchers, and a slow one read that close 32 s later.
For a slow watcher, `promise-check.py` now also looks for a fault in the five seconds after anybody first saw its last version. Dating the close at exactly that moment was tried, and
blamed a node that was killed 50 ms afterwards. The record now passes. With the cut and some other faults taken out of it, this close is reported again, and so are those of prompt watchers.
That rule [has since been replaced](the-recorder-misdated-a-slow-close.md).
