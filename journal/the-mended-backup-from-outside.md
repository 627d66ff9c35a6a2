# The mended backup and stream, from outside

An independent test of 1fc48b9e, on unchanged nodes with a folder as the place. It found two bugs:
[a restart during an unmount drops the backlog](bugs/a-restart-during-an-unmount-drops-the-backlog.md), and [a stream restarts after a quiet spell](bugs/a-stream-restarts-after-a-quiet-spell.md).

In the storms, clients counted in sixty objects that sent each other messages. Moments were compared with what was confirmed before them and begun after them. The stream's lines and tables were compared with `export`.
Each drew from kills, stops, pauses of up to 12 s, empty disks, kills of all nodes, an absent place, and crashes of the readers and the database. Each ran once.

| run | result |
|---|---|
| Four nodes, 6,119 writes | Held, with no restart of the stream |
| Values of 300 kB, and a retention of a minute | The same |
| 1,024 shards | The same |
| Three log files and a base deleted, and a retention of a minute | The same. The last 45 s were judged |
| 2d95dd09 upgraded in turn, with one node rolled back, and `finish-upgrade` while the place was away; then a storm | Held. The old readers went on, and the new one filled the tables again once. An earlier run was cut off before its verdict |
| The backup switched on, off and on; moved with a copy and without | Held |
| A backup of one moment taken with a backlog, and the continuous one, each restored into three times the shards; then an outage with a kill of all | Held |
| 332 rows with NULs, half pairs and backslashes, as lines and in UTF8 and SQL_ASCII tables | Held |
| One node restarted without its mount, four times, while the others ran | Held |

Two runs of the unmount failed on a mistake in the script. Three of the quiet spell were stopped early to free the machine, and one of those was later taken up from its folders.
The script's `--real` does what that run did by hand, and has not itself been run.

## Leads

- A node's lag gauge read 0 just after its start, and 0.6 s just after a pause, while the backup was 11 s behind. Each was seen once. `Uploads` renews the gauge each second, and begins with 0.
- Before `finish-upgrade` there is no backlog, so a crash can still leave a gap. The manual's list of gaps lacks that. It also says that an upgraded cluster makes no backup until then, which is not so for 2d95dd09.
- Only a shard with over 16 MiB waiting yields to a full disk. Many smaller backlogs may get writes refused.
- A step of the stream that only deletes needs no primary key. It may commit while a dump is still being loaded, if the reader has made `cursors` itself.
- Not tried: S3, the bound of 1 GiB, a place that hangs, cut links, `accept-loss`, a rebuild, a pooler, and a restore under faults.
