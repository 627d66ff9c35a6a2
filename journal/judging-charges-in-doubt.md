# Judging charges in doubt

**The problem.** The contract changed: a hold that was answered in time never expires, and one whose charge is in doubt stays held. Three judges still went by the old contract, each with a blind spot.

| judge | an expiry after a timely 200 | a late hold |
|---|---|---|
| the simulator's seeds | never looked for | looked for in two holds, after the storm |
| the benchmark's audit | never looked for: it did not know when the provider answered | any time without a new version was subtracted |
| `holdfast check` | excused if any node and then the provider had failed | needed 1.4 s of unbroken service |

They were rewritten from the contract, before the runtime's rule could be read.

**The options for excusing a late hold.**

- *Any fault nearby.* That is what the check did. In a storm some fault is always near, so a runtime that never expired anything would pass.
- *Ask the runtime which calls are in doubt.* That is exact, but the judge would then share the runtime's mistakes.
- *A recorded cause for each hold,* between its making and the answer that found it late. This was chosen. The simulator knows the causes exactly. The other two poll the show's epoch,
  take broken attempts from the provider, and take a silence of the show for a stall. They cannot see a stall of the thread for calls alone, and would report its holds as wrong.

One rule needs no cause at all: a hold that was found a second late must never expire.

**What the judges caught.** On the runtime's earlier rule, which waited 800 ms for a repeat, 83 of 300 seeds failed: 12 by an expiry after a timely 200, and 71 by a hold that was late and then expired.
So did 19 of the 26 cases of `LostAnswerStoriesTest`. On the new rule, 5,000 seeds had no expiry after a timely 200, and six in ten kept some hold in doubt. They found one small bug:
[a first map passes overdue timers](bugs/a-first-map-passes-overdue-timers.md). The plants `ignored-doubt` and `shared-doubt` show that each side of the judge can fail.

**Wrong guesses.**

- That a sound cluster changes no owner. The trial before the closing check leaves handovers that finish once the coordinator is back, and in 107 of 1,000 seeds the timed hold did not expire.
  The check now times another hold if the epoch changed, and the audit demands that the first really was inherited.
- That every show has been seen before its first takeover. In 1 of 4,000 seeds a hold was inherited before any answer had left its show, and the oracle took it for the new owner's own.

**Tests that demanded the impossible pair.**

| test | it demanded | now |
|---|---|---|
| `PaceStoriesTest`, after many brief tenures | that inherited holds with open charges expire on time | the same counts and limits with payments off, so that nothing is in doubt |
| `LostAnswerStoriesTest`, a second change of owner | an expiry within a second | the hold is kept for five minutes, every read is answered within 50 ms, a new hold expires on time, and the verdict pays the old one |
| `LostAnswerStoriesTest`, no owner at the hold's time | that a read waits 700 ms for the repeat | the read finds it held, and it is paid 50 ms after the repeat's answer |
| `PaymentsIT`, after a takeover | an expiry on time, and unasked | the inherited hold is kept and paid, also unasked, and a new one expires on time. With payments off, an inherited hold expires on time and unasked |

`PaymentsIT` now runs without the balancer, since a move would rightly keep a hold that it expects to expire.
