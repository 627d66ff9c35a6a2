# A rebuild gave up a lone witness's copy, and a lost bar went unnoticed

**Fixed.** These were the limits of [an earlier fix](a-second-history-got-true-copies-deleted.md), found by its author's reading and then shown in the simulator.

**How it showed.** The coordinator and a shard's first voters went back to old copies, and their second history overtook the true one. One true voter was left, and went straight into a rebuild, which chose the second history.
And after a rollback that lost only a `declare-lost` or a `drain`, every node ran on.

**The cause.** To a rebuild, that voter looks exactly like one that was replaced while it was away, and it guessed. A node compared only records and run numbers with the coordinator's.

**The fix.**

- A rebuild no longer guesses. If the newest record leaves out a voter that remembers nothing later, it is refused, until the operator vouches with `--found` for the disks that hold that record (`Conflicts`). Only old disks can begin a second history.
  This one rule replaces two, and the note that a node kept of a rollback. At first it also held for a voter that had heard of no owner, and so had nothing to lose, which `RebuildingTest` caught.
- A node fetches a receipt when it hears of a bar or a drain. If the coordinator has lost that note, the nodes' states must be the very ones that it remembers, like the records (`Rollback.findLostOrder`).

**Not chosen.** A record could list the voters that it has dropped. But a second history drops the true voter in just that way, if that was a voter before the rollback and is down.
Comparing the copy's log with the record's forks fails where both histories used one epoch.

**The cost.** A rebuild takes a second command if a node that was replaced while it was away returns just for it. Six of `RebuildStoriesTest` have such a node: they now expect the refusal, vouch, and check what they did before.
An operator who vouches for old disks still loses the copy. Each bar or drain costs each node one write to the coordinator, and one that no node had time to note is still lost in silence.

**The tests.** `LostWitnessStoriesTest.norOverOneThatGoesStraightIntoTheRebuild` and `aRollbackThatLosesOnlyAnOrderStopsAll` failed without the fix. `JoiningTest.butNotIfABarWasLostWithThem` has a real ZooKeeper. The lone witness was staged once on real nodes: the rebuild was refused, and its copy kept all ten writes. The lost bar was not.
