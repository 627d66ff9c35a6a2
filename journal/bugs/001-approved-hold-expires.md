# An approved hold expired after a change of owner

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended, but for an answer that is lost with its owner and not repeated in time.** A timer now waits for its object's calls that may have been answered, and a fenced owner passes its answers on
(rules A1 and A2 in [the architecture](../../docs/architecture.md#calls-and-their-time-outs)).

**How it showed.** Under faults, 182 of 120,568 holds expired and were refunded, although the provider had answered half a second or more before their time.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The causes.** A new owner fired overdue timers before it had repeated the calls that it inherited. A fenced owner dropped the answers that it had, or got
later. An owner that woke from a pause fired timers before it had read its sockets.

**The fix.** `Doubts` keeps, for each object, the calls whose answer may have been missed, and a `Lane` fires nothing while there is one. The wait ends with the
answer, or 800 ms after the attempt. Inherited calls count [until they have had an attempt](failing-calls-expire-approved-holds.md), and those in a crowd of attempts while it moves.
`Courier` takes unsaved answers to the next owner, for up to a minute. Requests wait meanwhile ([002](002-overdue-holds.md)), so none sees a late hold.

**The tests.** `TimeOutsTest`. `PAYMENTS` now reports such an expiry (`EffectsTest`).

**What remains.** The owner dies, is paused or stays cut off with the answer unsaved, and the provider does not repeat it in time. That is within 800 ms of the new owner's attempt or of
the hold's deadline, whichever is later. The hold expires, and the buyer is refunded. `LostAnswerStoriesTest` shows both, the first as a known bug.

No fix is possible. Take two runs that differ only in whether the provider said 200 to the dead owner. Every node that is left sees the same in both, until the provider answers again.
In one the contract has the hold expire within a second, and in the other never. Saving the answer sooner only narrows the gap, since the owner can die while the answer is on the wire.

A call that the provider has refused to the new owner [may get no last chance](failing-calls-expire-approved-holds.md). One whose answer the new owner had to let go [is awaited without bound](a-missed-answer-found-no-slot.md).

**The bound of ten seconds on reaching a call is gone.** A timer waits for its object's calls in doubt for as long as their queue moves (`InheritedCallsTest.aTimerWaitsForItsCallHoweverLongItsOwnObjectsBacklog`).
When that was first tried, a show refused every request for as long as any backlog lasted, and seed 17 of the simulator broke `SERVICE_GOES_ON`. Owners now [save how far their attempts have gone](expiry-behind-a-backlog.md),
so a backlog that nobody has sent is not in doubt. An owner that cannot repeat the rest in time must still give up one of three promises. It now gives up service, and never an approved hold.
`TimeOutStormTest` no longer excuses a backlog, nor a refusal from before the timer's time, and 1,000 storms pass.

**The cost.** After a takeover or a stall of 300 ms, an object with an open call has its timers up to 800 ms late. Behind a backlog of calls in doubt they are late
for as long as it takes to repeat it, for the objects that have calls in it. No answer shows that, since requests wait, but a watcher may notice. `Errand.Answer` is new on the wire.

**Review.** A review found ten more ways past an answer. Each has a test that failed first.

| what happened | the mend |
|---|---|
| A shard's inherited call waited behind another shard's backlog, so its own queue seemed to stand still | Shards take turns in `Dispatcher` |
| Its attempt was in another shard's crowd | There is one `Crowd` for a node and a destination |
| A repeat that was sent before the deadline got no time after it | A timer waits for that attempt until it is 800 ms late |
| A pause of over ten seconds, just after a takeover, used up the whole wait | Stalls do not count |
| An attempt timed out as its node woke, before the stall was noticed | Attempts that have failed since the last tick are in doubt too |
| The timers were read from a slow disk before the calls | Reading calls counts as progress |
| An answer was passed on for a call that was not in memory, and was refused until the hold had expired | The call is read from the store |
| An answer waited for another jar, and its time-out ran | `PostponedAnswers` |
| An answer waited over 800 ms for room ([051](051-large-answers.md)) | Its call stays in doubt until it is sent again and that attempt ends |
| A node exited on SIGTERM with calls under way (`PaymentsIT`) | It waits for them, and passes their answers on |

Calls and timers now also read the wall clock once in a tick, so that a pause between the two cannot go unnoticed. That came from reading, and has no test. Two takeovers in a row lost no answer.
One outside check of four minutes, with 36 faults and before these mends, found no breach among 32,068 holds that were answered in time.

These mends cost more waiting. For ten seconds after a takeover or a stall, an object with an attempt that hangs has its timers 800 ms late. A node with a call under
way takes up to three seconds longer to stop. An object whose answer waits for another jar fires no timer, and so refuses requests once one is overdue, until that jar comes.
An outbox remembers 16,384 such answers, and any others are only in doubt.

The review also found that the simulator could no longer see a late expiry: its read waited for the timer, and was then told "expired". `Reckoning` now also times a second expiry by its answer. Behind an inherited backlog that fails, which is [open](expiry-behind-a-backlog.md).
`PAYMENTS` no longer takes a node's fault that was over before the call as an excuse.

**A second review** wrote `TimeOutStormTest`, which checks A1 to A3 through random deaths, hand-overs, stalls, outages, suspensions, evictions, slow workers and backlogs. That and reading found four more ways past an answer.

| what happened | the mend |
|---|---|
| An inherited call failed in an outage, and was backing off for up to four seconds when the provider recovered and the hold expired | `LastChances` sends it when a timer is due, at most once in 800 ms for an object |
| The window was full of calls whose answers waited for the log, so the queue seemed to stand still | A wait for this node counts as progress |
| So did a queue that waited for a low rate | The same |
| An answer's handler threw once, and the timer fired before the repeat | The call is in doubt. |

The cost is that an object's timers may be 800 ms late for as long as it has a call in doubt that keeps failing slowly, and such a call may be sent four times as often. A call that has been set aside on disk gets no last chance.
The review also found `Reckoning` and `PAYMENTS` at least as strict as before the first fix: each keeps all its old conditions, and adds one.

**Delays in the transport counted against the wait.** An outside check on an overloaded machine, with a provider behind TLS, lost 67 approved holds when every node was killed at once. The first calls took 0.9 s to reach the provider.
A node now sets up TLS as it starts, and not at its first call (`OutsideTlsTest`), and that check held when it was [repeated](../../faults/outside/verdicts.md#at-6b428ebc), at half the load. Since then, [connecting no longer counts](connecting-used-up-the-wait.md). In the same run twelve more expired while
their answers were held up for 1.8 s, either in the test's proxy or on the transport's thread. A stall of that thread alone went unnoticed, which is [mended](calls-thread-stalls.md).

**A third review** ran 1,000 storms, and found three more ways past an answer. All are mended.

- A stall put in doubt only the calls in memory, and missed one that had left the window during its attempt (`TimeOutStormTest.norOneToACallThatHasLeftTheWindow`).
- One failure, however old, made connecting count against the service again. It is now forgotten after 20 s (`SlowTransportTest.aFailureOfLongAgoDoesNotMakeConnectingCount`).
- An object got one last chance in 800 ms. If the provider recovered between two of its timers that were closer than that, the second hold expired unasked (`LastChancesTest`).

**One rule has replaced the rounds of last chances.** A timer waits until each of its object's failing calls in doubt has failed an attempt that began after the timer's time, or until it is 800 ms late.
Meanwhile those calls back off for only 200 ms. That also mends a call whose attempt had begun just before the recovery, and the chances that were skipped while the service counted as down. `LastChancesTest` tries
every moment of recovery, in steps of 50 ms. The cost is that such a call is sent up to five times a second while its object's timers keep coming due, and that those are up to 200 ms late, or 800 ms in an outage with a queue.

A timer that this owner set for less than 200 ms is content with an attempt from the 800 ms before its time, as all timers were. An object that ticks every few milliseconds would otherwise tick five times a second
for as long as one call is refused, which `InheritedCallsTest` forbids. No rule can give each of such timers an attempt of its own without flooding the service.

**A timer that is already in the mailbox** no longer passes an answer whose handler threw. The turn marks the answer as postponed, which sends such timers back to their lane, and an event behind them lifts the mark
(`TimeOutsTest.alsoBeforeATimerThatIsInTheMailboxAlready`).

**Rejected.** Making every timer wait for all of its object's attempts would make each expiry of a busy show late, since it always has some under way.
