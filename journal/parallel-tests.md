# Running the tests side by side

**Problem.** CI took 36 minutes on 32 cores, and `./holdfast test` was all of it but the TypeScript. Maven ran one module after
another, and within a module one class after another. Only `faults` had several forks. Most tests wait more than they compute.

**Decision.** Maven only builds, without the analysers. A small runner, `suite/`, then divides the tests and linters into jobs, and
starts them longest first, each on cores of its own. The analysers are one of those jobs, so no test waits for them.

## Options

| option | outcome |
|---|---|
| `mvn -T` with `forkCount` | Not tried. A module's tests would still hold up the modules that depend on it, and forks can be neither pinned nor shared between modules. |
| JUnit's parallel mode in one JVM | Not tried. Tests change priorities, system properties and logging, and clusters would compete for cores. |
| A network namespace for each job | Not tried. It needs privileges that a contributor may lack. Every test takes its fixed ports from `PortBlock` instead. |
| The analysers in the one build | That build took about 115 s on 12 cores. Without them, and with the compiler inside Maven's JVM, it takes 18 s, or 34 s with an empty Maven repository and a nearby mirror. The two changes were not timed apart. |
| A runner over JUnit's launcher | Chosen. `mvn verify` still works, in sequence. |

## Timings

Each is one run, on part of a 32-core AMD EPYC whose other cores were busy.

| what | cores | time |
|---|---|---|
| Every Java test (3,433 cases) and the formatter, each cluster on two cores, in a poor order | 12 | 17 min 7 s, and 155 CPU-minutes |
| `./holdfast test` in a fresh clone, as an unprivileged user (2,883 cases) | 4 | 6 min 47 s |
| The analysers, on sources and tests | 4 | 122 s, and 155 s with an empty Maven repository |
| The scripts of open bugs | 2 | 150 s |

The jobs of `--all` add up to about 13,500 core-seconds, which predicts seven to eight minutes on 32 cores.

## Wrong guesses

- **That a cluster mostly waits, so that two cores always do.** Every test passed on two, but a node that starts beside a loaded
  cluster then needs 20 to 45 s. The rollback in `NotebooksIT` restarts nodes 15 times: it took 697 s on two cores and 243 s on six.
  On four cores the other test of that class fell from 237 s to 115 s, and `UnderLoadIT`'s mix of faults from 253 s to 128 s.
  So those cost the same core-seconds either way, and `suite/costs.txt` gives them more cores.
- **That the simulator's 500 seeds were the long part.** They take 43 s on four cores. The hunts for planted bugs take 219 s.
- **That every unit test is quick.** They add up to 1,076 s. Six classes that wait for real time-outs or fuzz make up a third of that,
  and run only with `--all`.
- **That `mvn --quiet` shows why a build failed.** It hides the warnings that `-Werror` counts.

## No test is lost

The runner takes the class names that Surefire and Failsafe would. `suite/costs.txt` only orders and sizes jobs, and where it gives a
method a job of its own, the class's job runs all the other methods. A JVM that exits before its last test fails its job.
We compared the 2,030 methods that the first full run reported with what JUnit discovers when it scans every test folder. None was missing.

## Linters

Each script in `.ci/checks` is a job. Error Prone had never run on the tests, and found some thirty things there, none of them a wrong test.
NullAway stays off in tests. It has over 200 findings there, mostly a `null` passed on purpose, a field that a helper sets, or a
`Map.get` whose `null` would fail the test anyway. The quickstart and `bench/peers` have poms that stand alone, so they get only the formatter.

## A test that failed only now and then

`BadInputIT` once saw no 413 for an oversized body in two minutes of attempts. The checker's own client closed the connection before it recorded the 413 that it had read.
That failed the unfinished write, whose listener recorded silence first. So the test passed only when all 16 MB left before the answer was read, which is rare on two cores. The client now records the answer first.

`FullHeapIT` once, in six runs, saw a node take garbage for a shortage of heap. We did not reproduce it. By reading: the collector clears a soft reference that has not been used since its last cycle, if that left the heap full,
and the reserve was used only once a second. It is now used at every tick that finds room.

## Whole runs that failed

| commit | cause |
|---|---|
| 46842ac | `AuthorsIT` read a block that had moved to another page. The set-up of `LingeringFlushStoriesTest` depended on an entry's size. |
| 8fe8d5f | `BadInputIT`, as above. |
| 6003ec6 | Error Prone's warnings, a stale plant, and a stale `WireVersionTest`. Some 30 tests failed after `StackOverflowTest` had left a class that could not be initialized, so classes now load at the start. One plant was not caught, and was again after a rebase; we did not bisect that. |
| 796b977 | `DataFolderTest`. Compaction had been raised from four tables to eight, and we undid that. |
| c72f73e | Dead links, and `FullHeapIT` as above. |
| 65f2f63 | `HttpCallsTest` never had all its 1,000 held calls under way. It was a bug in the product. Calls went to the pool with the fewest waiting, even one that had all the connections that it may have, and so waited for answers while another pool had room. A loop of that test stuck in 2 of 43 rounds, and in none of 481 once such a pool came last. |
| d8d7fde | `MemberTest` passed its assertions, but its folder could not be deleted: another thread was just logging a process's exit there. Each of its tests now waits for that line. |
| cf7e224 | `GatheringStoriesTest`: [the last request of a crowd waited too long](gathering-requests.md#what-went-wrong). The product was changed, and the test was not. |
| 0b4bb3c | `BenchIT`'s sale was right, but no hold expired in it. The provider timed an abandoned payment from when its buyer was due, so a hold that was granted over 2 s late was paid in time. On two crowded cores most are: three reruns had 9, 2 and 15 expiries of some 70 abandoned holds. The provider now counts from the charge's first attempt, which only adds expiries. The test is unchanged. |
| 8129048 | `DocumentsTest`: the guide quoted two lines of Larkfield that had changed. `ExpectIT`: a new rule kept an announced object's neighbours on its large node, and we withdrew it. |

Outside CI, `WorkersTest` once saw three threads where two are allowed. By reading, two threads could both see room for one more worker, and then wake one each in turn. The room is now checked again by the thread that may wake. We did not reproduce it.

## Two failures on a slow machine

At 96563515 the whole run took 559 s, where it had taken 389.

- `BenchIT` left buyers unanswered, because [its cluster was cold](a-cold-cluster-on-two-cores.md). The launcher was changed. The first change was too small, and 206ce93e failed in the same way. Its two longest tests are now jobs of their own, on two cores each as before.
- `LossAfterRestoreIT` found tickets that it had meant to lose. It chose an account whose replicas were all on three victims, but the first placement of 24 shards on six nodes is uneven. The balancer evened it out 20 s after the founding, a second before the kill, and so a copy survived. The test now waits for an even spread before it chooses. Its assertions are the same.

## Two failed runs after 0.1.0

- At a52e3ee6, `GreyFailureIT` met [a bug of the census](bugs/a-census-mixed-two-moments.md).
- At 10fb071, `DataFolderTest` damaged a table while the store's first scan was still to read it. The node stopped, as it should, but before the compaction that the test is about. The test now waits for that scan.
  `RebuildingTest` met a new refusal of the rebuild's. And we stopped `RunningIT` after 14 minutes: its two cores also carried a long sale.
