# Checks at rest

**The problem.** Whether an object exists, or has work, is kept in its rows and again in wake rows, tallies, alarms and the directory. Nothing compared them.
Independent tests found an object that stayed listed, and nodes that spun while idle, after every seed had passed.

**The choice.** `EngineAudit` works the summaries out from the store. Those that are stored must be right at any moment. Those in memory lag their rows, so `Rest` waits up to two simulated minutes
for one moment at which all are right, no room is held, and no object has had a turn for half a second. Work ends by then, and a leak does not.
We did not ask the engine whether it is idle, since that answer is one of the summaries.

The audit reads the fake store with no delay and no dice, so it shifts no seed. It reads whole shards, so no real node runs it.

**A wrong guess.** Ten of the first 224 seeds never fell quiet. Their watchers were still connected, and each relay probes once a second. Watchers now leave first.

**Do they find anything?** We put back four bugs that independent tests had found, as plants. At first the workshops' seeds caught only one.

| plant | what the seeds lacked | first caught by seed |
|---|---|---|
| `distant-alarm` | nothing | 3 |
| `unseen-range` | an object that has timers and no state | 1 |
| `lingering-archive` | a wide window with little memory, and a node that misses the last writes | 21 |
| `unconfirmed-attempt` | an owner that is away for longer than its lease, while its service is down | 23 |

**Not checked.** An alarm for calls or messages need only exist, whatever its time. A lane's count of calls in doubt is not worked out from the calls themselves. Stories and the test kit do not run the audit.
