# Backup and restore

## Why copying each shard is not enough

A store holds only durable entries, so a RocksDB snapshot of one shard is always a true past state of it. But messages are
exactly-once by two counts in two shards: how many the sender has sent, and how many the receiver has accepted. Copy those at
different moments and either order breaks.

- **The receiver is later.** It has handled messages that the restored sender has not sent. The money is in both accounts, and the
  sender's next messages reuse those numbers and are dropped as repeats, silently.
- **The sender is later.** It has forgotten a message that the restored receiver never got. The receiver waits for that number for
  ever, and so does everything behind it.

Messages have since been [numbered by tenure](message-numbers-after-a-loss.md), so later ones would no longer stick or be dropped. The
money would still be doubled or lost, so the cut is still needed.

## Options

These were weighed, not measured.

- **Stop all writes for a moment.** It gives one instant for everything, but stalls an on-sale for as long as the slowest node takes.
- **Markers in the channels** (Chandy and Lamport). Nothing waits, but every message would carry a backup's number, and a receiver would
  have to pin its store before a turn, on the hot path.
- **Repair the counts when restoring.** It can unstick a pair, but cannot bring back a forgotten message or undo a handled one.
- **Hold only the outboxes.** Messages are the one way in which shards depend on each other, and they may be late at any time anyway.

We hold the outboxes: all nodes hold, then all pin, then all resume (`Cut`). A held outbox neither sends nor forgets; the first closes
one gap above and the second the other. The hold runs out after ten seconds, so a dead command cannot stop messages. That clock is not
trusted: a node whose hold ran out, or whose shard changed hands, says so, and the backup starts over. The last step is a G3 round, since a
deposed owner would happily pin old data while its successor went on sending.

What is given up is order that clients carry from one object to another within that window. docs/backup.md says so.

Repair's snapshots could not be reused: they are exact only at the moment that they end, which differs for each shard.

## Restoring through the log

Writing stores offline would be faster, but needs the backup on every machine, and a new kind of trusted disk under rules D2 and D3.
Instead the data is appended as ordinary entries, and replication does not know that a restore exists. The price is that it is written
twice on each replica.

**A cluster is made for its backup.** The first idea was to seal the shards of any empty cluster. But one client's write, or one message
from a restored shard, makes a shard not empty, and a mistyped port would aim the command at production. Now the backup's id is in the
cluster's settings, and a shard serves only if its own head has that id, which is the restore's last entry. That alone left a shard sealed
for good once it had lost every copy: see [losses after a restore](damaged-backups-and-later-losses.md).

**Epochs start again, and outbox rows are filed by epoch.** A new cluster's first call would have overwritten the old one's first
unanswered call: a charge lost without a trace. Raising the new records' epochs would have touched recovery, which treats epoch 0 specially.
Rewriting the rows would have tied the backup to their format. So the head keeps the count of earlier epochs, and rows use the sum (`Origin`).
Calls' idempotency keys needed nothing, because they were already drawn at random for each tenure.

## What is weak

A node that dies during the copying makes the whole backup start over. With hundreds of nodes and hours of copying that will hurt. Pinning
on followers too would mend it, but they would have to stop folding at the owner's position. There are no incremental backups.
