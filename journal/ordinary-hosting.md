# What ordinary hosting does to a node

**Decision.** A node copes by default with orchestrators and hardened machines. Each fault below was first reproduced by a script against 2a26d29.

| fault | cause | mend | what else was weighed |
|---|---|---|---|
| Two sound members of the coordinator had no quorum for 31 s after one came back at a new address. | The JDK remembers a name for 30 s, and a failed look-up for 10. | One second for both, in every process, so it covers peers and outside services too. The last address still serves for 30 s while look-ups fail. | No cache at all would put a look-up into every dial. A flag in `deploy/jvm` would miss the coordinator and the commands. |
| With every node down, nothing paged. | Each rule needed a series that some node reports. | `absent(holdfast_shards)`. | `up == 0` for all nodes misses targets that discovery has removed, and nodes that all wait for the coordinator, whose admin ports answer. |
| A `noexec` data volume ended a node with `UnsatisfiedLinkError`. A `noexec` /tmp silently cost it epoll. | RocksDB and Netty each unpack a library, into different folders. | All load at once, from the first folder where `access(X_OK)` passes. A node says so if there is none, and warns if epoll does not load. | Unpacking at build time needs no folder, but ties the archive to one platform. |
| A name that was drained and declared lost could never return, though an orchestrator reuses names. | The bar was on the name. | The name is free for a disk that has never run, once no shard's record names it. | Lifting the bar while seats remain looks like replacing a disk, but shards may have reopened on the word that the seat never answers. Nothing needs it, so it stays refused. |
| `status` halted nodes that had 65,536 shards and long names. | One answer passed a frame's 16 MiB. | Answers over 256 KiB are compressed off the loop. One that still did not fit would be left out, with a warning. | Several frames would put 20 MB before the appends on a live link, four times a second. |
| A node exited on `HOLDFAST_PORT=tcp://…`. | Kubernetes describes a service named holdfast so. | Its variables are recognised and ignored, those of `holdfast-set` too, which would have become settings. | Renaming ours would break every deployment that uses it. |
| `parked --drop` succeeded for any name. | The order did not wait for the owner. | It goes the way of `calls --end`. | The command could have looked in the listing, but a node lists only a hundred events. |
| `--admin a,b` stopped at a's 401. | Any status under 500 was taken for the cluster's answer. | Only a node's own 400, 404 and 409 are. | |

A disk that was off when a name returned still remembers the bar. A rebuild of the coordinator then needs `--found` for that node, which errs on the safe side.
