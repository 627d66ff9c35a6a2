# A member of the coordinator stops voting for good

When the coordinator's leader stopped, one of the two other members sometimes never voted again. No quorum formed until that member was restarted or the old leader came back, so no shard could change its owner. Nothing was lost.

**How it showed.** CI found it: `EnsembleMemberTest.afterAPowerCutTheyWaitForAllAndStartFromTheNewest` could not write for a minute after it had stopped one member of three.
That run's log was not kept, so we repeated the same steps on a busy machine. In 4 of about 5,500 rounds no quorum came, and in each a thread named `WorkerSender` had died of a `NullPointerException`.

**Cause.** ZooKeeper 3.9.6 looks up a member's connection twice before it checks that the address is still reachable. If the connection closes in between, the thread that sends votes throws, and nothing replaces it.
ZooKeeper's own launcher turns that check off, but a server that is embedded, as ours is, has it on. In one round the thread that receives votes died of a like race, when its member had just ceased to lead.

**Fix.** `MarkingPeer` turns the check off. `ElectionThreads` replaces either thread if it throws. The test that failed is unchanged.

**Test.** `ElectionThreadsTest` makes each thread throw, and then needs that member for a quorum. Its three tests fail without the fix. They plant the exception, since the races cannot be timed from outside.

**Cost.** None in speed or formats. It reads five more of ZooKeeper's private fields, and a version without them fails at the start.

**Also seen.** In 22 of those rounds the quorum took 10 to 13 s. In the one that we read, a member followed the leader that was stopping, and the other waited alone for ZooKeeper's limit of ten seconds. That ends by itself, and is within the promised minute.

**Review.** With the fix, none of 3,220 rounds of the same steps stuck, where about two would have. A tester then killed, stopped or paused the leader of three real members 97 times, and a quorum always formed within 1.5 s. No thread threw in either, so only the tests have seen one replaced.
