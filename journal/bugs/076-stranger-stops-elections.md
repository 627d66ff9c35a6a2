# Three connections stopped the coordinator's elections

**Fixed.** Under TLS, ZooKeeper is handed a connection to its election or quorum port only after the handshake has shown that it is a member's.

**How it showed.** A stranger with no certificate sent a byte every 0.3 s to the election port of each member. No leader was elected, so a killed node's shards stayed shut until the stranger left.
On the leader's quorum port, 9,000 connections held as many threads.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** ZooKeeper shakes hands on the one thread that accepts for elections, and its time limit is for each read. A leader starts a thread for each connection before it knows who is there.

**Fix.** `Handshakes` does them on virtual threads, with ten seconds for the whole of one, and at most 256 for a port. At that bound the oldest is closed. Refusing the newest would let
a stranger who holds 256 connections keep the members out. `ElectionPort` overrides a public method to use it. A leader's listener has no such hook, so `QuorumPort` is put in its place by reflection.

The other two ports had [a like flaw](strangers-fill-the-coordinators-other-ports.md).

**Test.** `StrangersTest`, which also fails if an upgrade of ZooKeeper moves that field.

**Cost.** None that we could see. A stranger who opens 256 connections in the time of one handshake can still push a member's out, for as long as they keep that pace up.
Without `--tls` nothing changes, since a stranger there can simply vote.

**Review.** A stranger who [cancelled the handshake](a-cancelled-handshake-passed.md) was handed to ZooKeeper, which is fixed. The [flood](a-flood-pushes-out-a-handshake.md) is open.
