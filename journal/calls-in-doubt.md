# A timer waits for its calls in doubt, without limit

## The problem

A hold that the provider had approved could expire. [No fix existed](bugs/001-approved-hold-expires.md) while we promised both that an approved hold never expires and that every expiry is on time:
a new owner cannot tell a charge that was approved to its dead predecessor from one that was never answered. We had compromised on a wait of 800 ms, and then patched each way in which that wait ran out:
crowds, stalls, slow dials, last chances, saved marks, fetched calls. Each patch left a narrower bug. The wait also held up all of the object's timers and requests, so every lengthening of it shut a show.

We now keep the first promise and qualify the second. That is rule A2 in [the architecture](../docs/architecture.md#calls-and-their-time-outs).
The options below were weighed on paper unless they say otherwise.

## Who says which calls a timer waits for

| option | verdict |
|---|---|
| The handler asks `mayHaveBeenAnswered(id)` | Built as a sketch. An author who forgets to ask gets the bug, and so does every jar that is already compiled |
| Every timer waits for all of its object's calls | Safe, but one charge in doubt would stop all of a show's expiries, and any tick |
| **That by default, and an optional list** | Chosen. Forgetting costs time, and never a right answer |

`post` keeps its `void` descriptor so that compiled jars link, and `start` returns the handle. The handle is a record of one string, so it is a stored value with no change to the codec.
It holds its object's address, because a timer that named another object's call would never be woken, and should be refused instead.

## Where a waiting timer is kept

| option | verdict |
|---|---|
| In its object's lane, as before | It holds up later timers and requests, and fills the shard's window |
| Set again for later, with back-off | 100,000 timers that look every two seconds are 50,000 writing turns a second, for as long as the outage lasts |
| **In a queue among the object's keys, woken by the turn that ends the call** | Chosen. One turn to begin the wait, and nothing during it. With 100,000 waiting, the test counts fewer than ten tasks for workers in a minute |

Our first design had a plain timer wait for the first doubted call that it guards, as a named one does. With N timers and N calls, each answer would have woken all N to wait for the next.
So plain timers share one queue, ordered by the time up to which they guard, and only those ahead of the oldest doubted call are woken.

A wake-up is a row in the timers' index. That makes it durable, batched and gated with no new mechanism.

## How a plain timer finds its calls

A named call is found by its id, which is its key. A plain timer needs "is any call in doubt that this object made by time T?"

| option | verdict |
|---|---|
| A second row for each call, among its object's keys | Exact, but two more writes for every charge, and a migration of stored calls. An engine that keeps calls with their objects gets this for nothing, and should do it |
| A note for each inherited call, written at the takeover | Loads every caller, and writes most when the node is busiest |
| **Counts in memory, by object and time** | Chosen. Nothing is stored, and old data needs no migration: a call without a time is before every timer |

The price is one pass over a shard's open calls before it is served. We have not timed it; it grows with the backlog. Doing it afterwards would race with the answers.
The counts are bounded, and past the bound they err only towards waiting.

## Traps

- **A doubt is never lifted by a later refusal.** The provider may have said 200 once, and 503 to every repeat.
- **A call counts as doubted until its answer's turn has passed the gate.** A timer can run in between, find the doubt, and join a queue that the answer found empty. So the timer that begins the shared queue also adds a wake-up.
- **An attempt can break after another copy's answer has ended its call.** Marking that call would leave a doubt that nothing ends, so the outbox tracks the copies that have left its window.
- **A new owner's clock may be behind.** A timer set after a call could then bear an earlier time than the call. A plain timer therefore guards up to its own time or the shard's latest call, whichever is later.
- **An attempt that starts as the node wakes met no stall.** The loop looks for a stall before each attempt and at each silent time-out, and not only at ticks.

## An outbox for each kind of call

Separate queues on the node are not enough. Refunds and charges also shared one window of a shard's outbox, so a charge could lie on disk behind refunds that were tried 50 times a second.
The kind is now part of a call's key. Calls stored under the old key stay there, and drain as one shared outbox.

## What it costs

- Seats stay held behind a provider that never answers a doubted charge, until an operator ends the call.
- No call is hurried for its timer any more. After an outage a waiting timer fires up to four seconds after the service recovers, which is the longest back-off. Behind failing calls of its own kind, a call waits its turn.
- A parked answer now holds back the timers that guard its call. They used to fire.
- Where a destination has several kinds of call, none gets more than seven eighths of its concurrency.

`CallsInDoubtTest`, `CallOrdersTest`, `FailingKindTest` and `StoredFormatTest` pin the rule. `TimeOutStormTest` no longer excuses any timer that passes a timely answer.
