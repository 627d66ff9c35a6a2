# Admission by answers

**Decision.** A node counts each kind's new calls that have no outcome yet. It takes on one more only if all that would be ahead of it is answered within a third of its time-out, at the pace that the answers show (`CallDebt`).

## The problem

`Pacing` took its pace from the slots, and looked at one object's waiting calls. So it saw no [narrow link](bugs/a-choked-provider-gets-holds-that-it-cannot-charge.md), no [rate](bugs/a-rate-limit-defeated-pacing.md), no [crowd of small objects](bugs/small-shows-got-holds-that-could-not-be-charged.md), and no time-out of over a minute.
A guess at whether a service was choked then refused most holds in an outage, and was reverted.

## The rule

| part | what it is | why |
|---|---|---|
| ahead | the node's debt, but of no other object more calls than its own has | Objects take turns, so one show's 25,000 kept calls shut out no other |
| | or its own unsent calls, divided by its share of the turns | Later objects pass them |
| pace | the answers in spans of 400 ms, while calls wait for slots or take over twice their best time | At other times answers show the demand, and a sale's opening would look like a trickle |
| | otherwise the slots over the time of an answer, or the rate | A crowd can come before the first answer |
| | none, after a second of silence beyond the usual | Only the bound below holds then |
| time | the allowed wait and the time of an answer. Of any slowing, only half the wait is believed | A queue in the network looks like a slower service |

A call leaves the debt with its first outcome, so refused calls shut out nobody. An inherited call joins it if it is younger than two time-outs.
Only routes that have been seen to make such calls are refused. A write waits 150 ms for room, where it waited 2 s: a longer wait ends the object's credits, and reads then stand in line with the crowd.

## Options

| option | why not |
|---|---|
| Open calls within the answers of the last third of a time-out, with a floor of twice the slots | The floor is 57,000 over HTTP/2, and the choked link carries 100 a second. With a low floor, a provider that leaves a quarter of its calls unanswered at any load would be throttled to nothing. By arithmetic only |
| Count only the calls that no later one has overtaken | Exact for one queue, but blind on a link that drops packets. Not built |
| Run the turn, and undo it if it makes a call | No route need be learned, but an undone turn discards its instance. Not built |

## Wrong guesses

Each was caught by `CallDebtTest` or by the tests of outages.

- **That the node's whole debt is what a call waits for.** With 50 shows, one that had ten calls waited 16 s, since the others kept passing it.
- **That averages over 64 answers follow a change.** At 25 a second they took ten seconds. They now go by time as well.
- **That the first answers after an outage show the pace.** They were of the 50 attempts a second that a service gets while it is down, and 3,000 holds were refused.
- **That a new owner knows its time-outs.** It reads its backlog before its first hold, so it sorts those calls again once it has seen one.

## On real nodes

One run each, of three nodes that shared four cores with another such run.

| limit | uncharged before | now |
|---|---|---|
| a link of 20 kB a second, HTTP/2 | 19,890 of 20,000 | 102 of 2,238 |
| a rate of 100, with 400 asked for | 10,617 of 11,988 | 0 of 3,353 |
| 60 connections, 6,000 shows | 9,933 of 14,274 | at most 1 of 10,962 |

## While a service answers nothing

Its buyers can be given holds that will probably expire, or 429. We built both. c3e69cd4 has no bound. In 8c91b425 an object may have as many calls open as its service last answered in a third of their time-out, and at least 16,384 or its concurrency.
These are single audited runs of the full sale over HTTP/1.1, on 32 EPYC cores. Steal is in core-seconds.

| provider down | holds last | | paid | expired | buyers who gave up | steal |
|---|---|---|---|---|---|---|
| 30 s | 10 s | no bound | 1,189,868 | 575,137 | 121 | 9 |
| | | **bound** | 1,297,874 | 61,327 | 472,141 | 1 |
| 30 s | 2 min | no bound | 1,995,050 | 3,445 | 80,335 | 2 |
| | | bound | 1,993,794 | 3,420 | 85,590 | 100 |
| 2 s | 10 s | no bound | 864,557 | 1,318 | 0 | 48 |
| | | bound | 864,488 | 1,287 | 0 | 1 |

**The bound won:** 108,006 more buyers paid, and 513,810 fewer were told of a seat and lost it. Elsewhere the two were level. It is a cost all the same, since a service that is down now does hold up writes.
Neither sale was back to a p99 of 100 ms when its run ended, 45 s after the long outage. Nothing was run over HTTP/2.

With holds of two minutes and an outage of 2 s, the audit of both builds failed on some 1,630 holds that were still held. By reading, those are the abandoned holds, whose time came after the audit had stopped waiting. No run confirmed that.

The floor was later tied to the declared backlog too, so that an author who wants calls to gather has a way. The tests of an outage's backlog use that, and keep their workloads.

## What is left

- The rule has since been mended for [a service that sheds its surplus](bugs/a-service-that-sheds-its-surplus.md), [one that only gets slower](bugs/a-slower-provider-gets-buyers-refused.md), [a sudden crowd](bugs/a-crowd-swamps-a-small-provider.md) and [holds of different lengths](bugs/long-holds-made-short-ones-late.md).
  An average that is kept at all times replaced the spans. Each record says what is left.
- The narrow link was run once more, with the bound. None of 2,939 holds expired uncharged, but that run **failed**: once the link was wide again, only 1,003 of 4,996 requests were paid. [That was the kernel](bugs/a-healed-link-stayed-narrow.md).
- A choke takes a second or two to show, and the holds of that time may expire.
- A new owner still takes on calls only as they leave, for its first two seconds (`CallRoom`).
- The code did not shrink. `Pacing` had 98 lines, and `CallDebt` and `Pace` had nearly three times that. With those fixes, and `AnswerTime`, they have over five times.

## Checks that the bound has changed

The outside cases of overdue holds after a takeover, and of live holds behind dead ones, need more than 16,384 open charges. They passed with `--set payments.backlog=999999999`, and with no other change. Nobody else has checked those two heirs.
