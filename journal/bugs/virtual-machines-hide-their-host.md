# Virtual machines on one host count as separate machines

**Open, and no node can mend it.** Found by a review of [placement](../placement-by-machine.md). It was never staged.

**How it would show.** Without `--machine`, a shard's majority can lie on one host, and `status` does not say so. It is lost with that host's disks.

**Why it stays.** A guest is not told which host it runs on, and can be moved to another while it runs. So two guests on one host look just like two on different hosts, and any rule treats both pairs alike.

| option | why not |
|---|---|
| Count all virtual machines as one. | In a cloud every shard would be reported, always, and containers on one guest would no longer be kept apart. |
| Refuse to start on a virtual machine without `--machine`. | Most operators there do not know the host either, and would have to make a name up. |
| Guess from round trips or clocks. | A quick network looks like one host. |

Whoever places the guests knows, and says so with `--machine` or `--zone`.

**After a reboot** a machine's nodes have two names until all are back. Repair may then put a second copy there, which the balancer moves away again. That was not changed.

**Test.** `CopysetsTest.norDoesAHostWhoseGuestsEachPassForAMachine` is expected to fail. It shows the placement. The rest is the loss of a majority.
