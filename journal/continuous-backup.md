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

## Wrong guesses

- The first pruner kept what the horizon needed, and so removed the only restorable moment while one node could not upload. Seed 41 found that. It now first proves that a later moment is whole.
- The ledger's own entry was first read back like any other. With a tiny archive it was gone by then, which counted as a gap, and the shard made bases for ever (seed 444).
- The simulator first demanded that some moment always stays restorable. Skewed clocks break that rightly. It now demands that pruning changes nothing, and that a moment stays unless an owner whom it did not know had begun by then.
- A node proposed one id for the marker all its life, so a folder that was emptied got its old id again, and nobody made bases. The simulated story passed only because another node came first.
- The newest moment was refused only if a file was seen to be missing. The last files of a run that had ended left no such trace, and a restore silently took a moment from before that restart. An independent test found it. Now any hole before what the nodes have vouched for is an error.
- Deleting a small object deletes its rows one by one, and an object can be deleted and made again within one entry, with its schemas after its values. So the stream decodes only each row's last write in an entry.

## What is left

- A restore reads every header since the oldest change that no base has, which is up to an hour of files for each node, and more for a large shard that is seldom written.
- A node that *starts* with its clock far ahead dates the whole cluster's writes late until then. A step while it runs is doubted for ten seconds, by when its peers have corrected it.
- Kafka, and rewinding one object, are not built.
