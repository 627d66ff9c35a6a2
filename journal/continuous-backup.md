# Continuous backup

## The problem

A backup was a full copy, taken by a command while every node held its outboxes. A lost site lost all since then, a rolling
restart defeated the copy, and nothing could show an object as it had been a minute ago. Getting sales into PostgreSQL took a
hand-made outbox, which cost a hot show 39 to 51% of its rate. One mechanism now serves all three: nodes upload their log.

Three things had to hold. Any moment must be a consistent cut, whatever the clocks say. An idle shard must cost nothing, since a
cluster may have thousands. And no write may wait for the bucket.

## Dating the log

Cutting each shard by its wall clock would have a message received and never sent, or forgotten and never received. So each node has a
clock that is the greater of its wall clock and every time that it has heard (`LogClock`). Messages and receipts carry it, and an entry
begins with it whenever it has moved. A cut takes all entries up to a time, so an effect need only be dated no *earlier* than its cause,
and no logical counter is needed.

| where the time lives | why not |
|---|---|
| only in the owner's memory | a successor cannot date the entries that it inherits, so each takeover would leave seconds that cannot be restored |
| an empty section's label, which costs the store nothing | a new owner could not learn the last time once the entry had left the log |
| **an ordinary put in the shard's head** | chosen. Entries keep their form, and are read only by the node's own fold |

A cluster that has never had a backup has a clock of 0, and sends and stores nothing new. A node without the setting still passes times on.

## Knowing that a moment is whole

A node uploads one series of files for all its shards. Each has a *frontier*: all that this node wrote up to then is uploaded. A *claim*
says which shards that covers, and stands until it is released, so an idle shard is in no file but an hourly roll. An idle node overwrites
one empty file every five seconds. Writing nothing would be consistent too, but a restore could not then tell silence from a node that
cannot reach the bucket, and `--at` would be silently wrong.

**The hard case is a deposed owner,** who goes on saying that its shard has nothing new while its successor, who cannot reach the bucket,
sends messages to a third node that can.

| option | why not |
|---|---|
| a round for each shard before each frontier | a walk and a packet for every idle shard, twice a second |
| hold a new owner's messages until its first upload | the bucket would slow writes |
| each file lists the nodes that it has heard from | that is lost with the node, whose successor uploads the entries |
| **notices** | chosen |

Until a new owner's first upload, its messages and receipts carry its epoch. The receiver puts a notice in its own log, so whoever uploads the
effect also uploads word of that owner, which ends the older claims. The plants `unpassed-notice` and `ignored-notice` remove each half.
A notice is lost if its shard has a gap in its uploads, or already has 256. Then only the deposed owner's noticing that it is cut off protects the cut.

A notice can withdraw a moment that could be restored before, by as much as the new owner's clock is behind. To prevent that, a majority
would have to save each frontier. Instead nodes tell each other the time at every cut.

## Takeovers, and bases

Replicas keep what has not been uploaded, as they do for a follower that lags, within the same 1 GiB. The owner notes how far it has got in the
shard's own head (`Ledger`), so a successor asks the bucket nothing, and restarts in turn copy no shard. Reading the predecessor's files
instead would cost each node hundreds of requests for each other node. A shard gets a new base after a gap, once its log is twice its base
and over 16 MiB, or an hour or more after a change. An idle one never does.

A command folds bases and entries in a scratch RocksDB, through the node's own store, and writes an ordinary backup folder. So the restore
itself, and dividing into more shards, are unchanged.

## The change stream

It goes from moment to moment, with each shard's position as its cursor, since a slow clock can add an entry to a moment that has been read.
It keeps only each object's schemas and feed marks, shared among objects, and no copy of the rows. Wherever it cannot go on, it begins again
with the whole state. Reloading only the one shard would be quicker, but every consumer of the lines would have to know shards.

## What was measured

The first figures are from three shared cores.

| | |
|---|---|
| writes lost when every node is destroyed, at 200 a second | the last 0.50 s with a folder, 0.36 s with SeaweedFS, and at most 0.74 s in ten shots just after another fault |
| SeaweedFS hung for 40 s, at that rate | a p99 of 10 ms before and during it, and caught up in 1.1 s |
| the age of PostgreSQL's tables, at about 1,500 hot holds a second | p50 1.0 s, p99 1.6 s, worst 1.8 s |
| that sale's 57,618 holds | 14 MB of files, which `export` folded and printed in 3 s |

### What it costs the sale

These are `bench sale --duration 30s`, which is half its usual length, at feebb290 on 32 cores, in turn. The backup went to a folder, and two `changes --follow` read it. Every hold was granted.

| | p50 | p99 | nodes' cores | the same in the last 10 s | core-seconds stolen |
|---|---|---|---|---|---|
| without | 4.0; 3.3; 2.5 | 389; 161; 11 | 13.2; 13.8; 12.6 | 12.3; 12.6; 12.3 | 61; 11; 1 |
| with | 2.9; 2.7; 2.4 | 218; 103; 80 | 13.2; 12.9; 12.7 | 12.3; 11.9; 12.0 | 1; 0; 0 |

The uploads' threads took 0.13 cores, and in a profile all of the backup was 1% of the nodes' CPU. S3 was not timed at this rate.

**The p99 is within the spread, but the spread is the host's.** From the sixth second on the two are alike. The one quiet run without a backup began with a p99 of 22,
and the three with one began at 153 to 231. The rehearsal's nodes had no backup, so the first dated message threw compiled code away.
They now upload to their own folder if the real node uploads. In one small sale each, compiled methods were left 170 times in the first seconds, against 280,
and none of those was in the delivery of messages or the joining of entries any more. The run without the change had busier neighbours. **The full sale has not been timed since.**

### A lost site

`bench/backups.py site --seconds 30` killed all five nodes at the full rate, and deleted their disks. It samples the newest holds of six shows, some 100 a second in all.
The restore lacked 25 of those, of which the oldest had been seen 0.27 s before the kill. That is one run.

A new cluster served that backup after 21 s, its own start included. It had 229 MB, of about 690,000 holds and 215,000 objects. **That is a twentieth of ten minutes, and a tenth of 2 million objects.**

Before, a like restore took 37 s on crowded cores. `cluster` ran with the quick compiler alone, which has no instructions for SHA-256, and wrote the folded shards one after another.
Both changed together. Folding is still one thread's work, and so is loading any one shard.

A second run had 2 million shows and one minute of the sale, with no watchers (`site --seconds 60 -- --other-shows 2000000 --watchers 0`, at eb8e9ec9). Its 482 MB were 1.55 GiB of rows.
On a machine with a load of several hundred, a new cluster served them after **145 s**: 29 to start, 51 to fold, and 64 to load. We did not check its last holds.
Shards changed hands meanwhile, so an eighth was sent twice. **Ten minutes of the sale have not been restored.** They would be nearly 6 GiB: about 7 minutes at this run's pace, where the goal is 5.

### The stream at 5,000 holds a second

`bench/backups.py stream -- --rate 5000 --watchers 0` has 3,000 more on other shows. It ran on 20 busy cores, with PostgreSQL's defaults. One run each.

| | from a hold to its row: p50; p99, s | catching up on 55 s of that sale: time; PostgreSQL's CPU, s | rows written, for 1.02 million |
|---|---|---|---|
| batches of 5,000 changes | 4.1; 9.4 | 67; 39 | 1.97 million |
| batches of 64 MB | 1.4; 2.2 | 32; 15 | 1.19 million |

The first reader was no faster than the sale. Two thirds of its time was waiting for PostgreSQL, which wrote each hold twice, and a page of seats again and again.
A batch keeps only a row's last change, so a reader that is behind now does less for each. The second row also spares plain text two regular expressions, which were 15% of the reader's time.

Then the first run killed the show's owner, both readers and the database. The 1,058,776 rows of shows equalled `export`. Its time ran out while it compared the accounts, which were equal in a run at 300 a second.

**What stands in the way of 20,000** is the one connection for each type. PostgreSQL takes 13 µs for a row, and a hold makes nearly three. More connections would need a commit in two phases.

## Wrong guesses

- The first pruner kept what the horizon needed, and so removed the only restorable moment while one node could not upload. Seed 41 found that. It now first proves that a later moment is whole.
- The ledger's own entry was first read back like any other. With a tiny archive it was gone by then, which counted as a gap, and the shard made bases for ever (seed 444).
- The simulator first demanded that some moment always stays restorable. Skewed clocks break that rightly. It now demands that pruning changes nothing, and that a moment stays unless an owner whom it did not know had begun by then.
- A node proposed one id for the marker all its life, so a folder that was emptied got its old id again, and nobody made bases. The simulated story passed only because another node came first.
- The newest moment was refused only if a file was seen to be missing. The last files of a run that had ended left no such trace, and a restore silently took a moment from before that restart. An independent test found it. Now any hole before what the nodes have vouched for is an error.
- Deleting a small object deletes its rows one by one, and an object can be deleted and made again within one entry, with its schemas after its values. So the stream decodes only each row's last write in an entry.
- A stream picked its cursor's cluster out of a place with several, so after a restore it followed the dead one for ever, in silence. Now it lists them, like any command, and looks again whenever its backup has stood still for 12 s.
- `status` asked no node about backups before `finish-upgrade`, since an old one closes the link on that question. It now asks those whose links are new enough, once all nodes are.

## What is left

- A restore reads every header since the oldest change that no base has, which is up to an hour of files for each node, and more for a large shard that is seldom written.
- A node that *starts* with its clock far ahead dates the whole cluster's writes late until then. A step while it runs is doubted for ten seconds, by when its peers have corrected it.
- Kafka, and rewinding one object, are not built.
