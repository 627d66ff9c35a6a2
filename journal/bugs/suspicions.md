# What became of the suspicions

Beside the hundred bugs that were reproduced at fbaa771, these had been suspected from reading, or seen once. Most were real.

| suspicion | verdict |
|---|---|
| A late `hold` acquits an event before its trial | Real, and [fixed](086-an-innocent-object-was-quarantined.md) |
| Setting a parked timer after an eviction leaves its notice | Real, and [fixed](parked-timer-notice-outlives-it.md) |
| 64 spinning feeds shut all the feeds of a thread | Real, and [fixed](080-spinning-authenticator.md) |
| A claimant on a slow link never catches up | Real, and [fixed](slow-tail-never-arrives.md) |
| A follower with a stalled disk buffers entries for every shard | Real, and [fixed](stalled-log-buffers-every-shard.md) |
| Two threads share the name `draft` | Real, and [fixed](two-files-share-one-draft.md) |
| The history of schemas fills up | Real, and [fixed](the-history-of-schemas-filled-up.md) |
| An illegal type of key is admitted | Real, and [fixed](a-map-with-an-illegal-key-type.md) |
| A healthy node closed a very slow watcher | [The judge was wrong](slow-watcher-closed.md) |
| A laptop that sleeps resends an order whose key has expired | Real, and [fixed](order-resent-after-its-key-expired.md) |
| A wall clock that jumps moves expiries | [The contract allows it](wall-clock-jumps.md), and the documents now say so |
| A keyed reply of 5 MB gets 500, and pipelined requests run side by side | [Neither breaks a promise](large-replies-and-pipelines.md), and the guide now has both |
| A new cluster cannot afford one loss | Real, and [fixed](a-founder-that-saved-nothing.md) |
| Quarantine needs the run folder | Real, and [fixed](quarantine-needed-the-run-folder.md) |
| A stranger can fill the disk with kept refusals | Real, and [open](a-stranger-fills-the-disk.md). Nothing is lost |
| A repeat by a renamed caller runs again | [No bug](a-renamed-caller-runs-again.md) |
| A jar can be forgotten | Real, and [fixed](a-jar-was-forgotten.md) |
| A restored shard can stay sealed | Real, and [fixed](a-restored-shard-stayed-sealed.md) |
| The TypeScript client chokes on its own handshakes | Real, and [fixed](typescript-client-chokes-on-handshakes.md) |
