# What is not uploaded yet is part of the shard

## The problem

The continuous backup borrowed the log that replicas retain for followers. That is scratch, so each way of getting a copy was [a way of making a gap](bugs/the-backup-had-gaps-after-restarts.md).

## The options

| option | why not |
|---|---|
| a new owner fetches the entries from a peer | a crash of all replicas still loses them, and it is one more protocol |
| keep the write-ahead log's segments | a snapshot lacks them, and one slow shard would pin every shard's log |
| copy the retained entries into the store at each checkpoint | replicas' stores would differ, and recovery would need the same rule |
| the owner puts a second copy in each entry | twice the bytes on the wire and in the log |
| **an entry says that it is to be kept, and under which key** | chosen |

Only the last was built. It is one new kind of change, whose value is the rest of the entry (`Changes.keeping`). Stores, snapshots and recovery see an ordinary put, so none of them changed.
The row is the entry as it was before, so the backup's files keep their layout.

## How it works

- Each entry also puts one row in the head, which says after which position all entries are kept, and how many bytes wait. So a new owner knows the backlog's size exactly, and the bound holds through restarts.
- The entry that logs the ledger deletes the rows one by one. A deleted range would keep the store from writing a generation as one table, so that is left for backlogs of over 16,384 entries.
- Barriers and bookkeeping have no row. That is their mark, where the uploader used to guess from an entry's first key.
- The rows have the last kind of key. A base and `holdfast backup` stop before them.
- The owner enforces the bound, for all its shards together. So a node stores about three times the bound if all nodes are at it. An exact bound for followers would need a protocol.
- Until an upgrade is finished, entries are read from the retained log as before. That code stays for as long as format 11 can be upgraded by restarts in turn.
- An owner without `--backup` deletes the backlog. It could not date its entries, and nothing else would ever free the rows.

## What it costs

An entry grows by about 30 bytes, and the owner copies it once more. Each replica's store takes every entry's bytes a second time, and a deletion for it. The uploader reads them back from the store.

These are `bench sale --nodes 3 --rate 3000 --other-rate 450 --watchers 0 --duration 25s` with a backup to a folder, in turn, on four cores of a busy machine that the load shared. They include [reading back](reading-the-backup-back.md).

| | nodes' cores | p50, ms | p99, ms | the hot thread's µs for a grant |
|---|---|---|---|---|
| 2d95dd09 | 2.63; 2.66 | 17.0; 19.7 | 223; 188 | 86.1; 87.9 |
| 05e711ea | 2.76; 2.63 | 19.7; 14.9 | 424; 139 | 85.3; 85.7 |

So at that rate it costs between nothing and 5% of the CPU, which two runs cannot tell apart. At the full rate the store's generations fill twice as fast, so more short-lived rows will reach RocksDB.

These are the default sale with `-- --backup DIR` on 32 cores, in the order in which they ran, under the load generator of 2d95dd09. Every answer was right, and each granted 19,995 holds a second.

| | p50, ms | p99, ms | worst second | nodes' cores | steal, core-seconds | files |
|---|---|---|---|---|---|---|
| 2d95dd09 | 8.10 | 260 | 416 | 13.4 | 192 | 843 |
| 45306006 | 3.70 | 328 | 481 | 13.4 | 82 | 985 |
| 2d95dd09 | 4.06 | 156 | 330 | 13.0 | 101 | 780 |
| 45306006 | 2.34 | 8.2 | 34 | 12.4 | 0.5 | 1,001 |
| 2d95dd09 | 2.42 | 8.3 | 28 | 12.3 | 0.9 | 783 |
| 45306006 | 2.59 | 22.0 | 119 | 13.4 | 1.6 | 996 |

The first three say more of the host than of the code. Of the quiet ones, one is as good as before, and one has 1.1 more cores and nearly three times the p99. So a cost is neither shown nor ruled out, and the commits differ in much else too.

A sale of 2,000 holds a second on three nodes went through a kill of all of them. A change stream followed it to the end without beginning again, so no moment was left out. That is one run, and not at the full rate.

With values of 3.9 MB and heaps of 256 MB, a backlog of 470 MB outlasted a kill of all three nodes, and was uploaded in 7 s. One of 1.3 GB was given up and healed by a base, and a node's folder went from 1,028 MB back to 172. That is one run.

The scripts of these trials are in commit 5de4a484, under `faults/outside/backup-trials`, and not in the tree. They include a stand-in store that lists its files, a base that is lost, an upgrade, and a sale through a kill of all nodes.
