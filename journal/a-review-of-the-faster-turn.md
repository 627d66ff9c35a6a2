# A review of the faster turn, and of deploys

Somebody who wrote none of it read all that changed in the product from 6c57a7c0 to 15047813, against [the promises](../faults/promises.md).
The review found no lost write and no wrong answer. It missed one bug, which `CheckpointsIT` then found: after a stop, a feed's old classes were run again as witnesses (mended in 9a4d190d).

## What was suspected

| suspicion | what settled it |
|---|---|
| A deploy gives up a turn that hangs, and with it the answers in its mailbox. An approved hold could expire. | It does not: `HungAtADeployTest`. With the record of a given-up object's calls taken out, the holds of one of its cases expire. |
| Rows are now measured before they are encoded, and a section that outgrows its measure breaks an invariant. Text or a length might be miscounted. | Names and paths are checked as ASCII. `RowSizesTest` passes, and fails if an id of 128 letters is counted one byte short. |
| The loop now routes requests, so a malformed one could stop it. | Only read. That path throws nothing but `BadRequest`, which is caught. |
| A ring's late index, or its highest key, could hide a row. | Only read. Every write raises the mark, and every search first completes the index. |
| Larkfield's view could name the wrong holder after an accepted loss or a rebuild. | Only read. The timeline's epoch is part of the view's stamp. |
| A choked service could shut an object that has no call left to hear from. | Only read. An object is behind only while calls of its own are queued. |
| An undone deploy could settle on a jar that no node has kept. | Only read. The node that takes the order keeps both jars first. |

## An upgrade under load

Three nodes of f19c17e4 were restarted in turn on the new build, under `bench sale --rate 500 --crowd 2000 --watchers 200` for 120 s.
Then came `finish-upgrade`, a deploy and a rollback. Both runs did all of that, and neither audit found a wrong answer.

Both failed with unanswered requests: 28,914 and 326,993. Other work had filled the host, with a load average of 60 and of up to 320, and the first run was slow before any restart.
The load ended before the last steps did. So these runs say nothing of speed, and little of service during an upgrade.

## Tests that changed

None was removed, and none has another limit or seed.

| test | change | as strict? |
|---|---|---|
| `LooseMapTest` | It writes format 11 where it wrote 7. | It was not: no case tried every letter under the old mark. One now does, and allows only the same answer or a refusal. |
| `ViewReadStoriesTest`, `Tills` | A reader that writes to its view is now answered from the view, and the others must not see the write. It also tries a large view. | Yes, for the new rule V3. A reader's own answer may now show what it wrote. |
| `DeployIT` | It adds a busy socket, a restart after a failed deploy, and a jar that hangs. | Stricter. |
| `HugePagesTest`, `RecipesTest`, the flags of `holdfast check` | They follow the heap's later touch. | Yes. The check's heaps are still untouched. |
| `OldBackupsIT`, `SecurityIT` | They have more cases. | Stricter. |
| `TurnWatchTest`, `BalancingTest`, `MirrorTest`, `RehearsalIT` | They follow new signatures, or add cases. | Yes. |
| `DeployedFeedTest` | Since 9a4d190d its switches change the build, and a further case keeps it. | Yes. |
| the plants `early-payment`, `early-reply`, `forgotten-key` and `young-unlogged` | They match the new code. | Yes: each plants the same bug. |
| the benchmark's audit | Each watcher is judged by its own date. Each node still has one that decodes. Epochs are polled from just before a date opens. | Yes. |

## What is accepted, and easy to overlook

- A change of settings is another build, so it too gives up a turn that has run for a second, and puts that object's open calls in doubt.
- While a service is choked, all of a timed caller's writes can be refused for up to 30 s, also those that make no call.
- On a small host, `holdfast cluster` touches its heaps again as it rehearses, though [it had stopped doing so](a-cold-cluster-on-two-cores.md). The cost was not measured.
