# Waiting for credits

**Decision.** A crowded object puts credits on its answers (`Credits`). Requests wait for one at their entry node, oldest first (`Lines`, `Line`), and get 429 only after a second.
That replaces `CoDel`, `Returns`, `Throttle` and `Shedder`, and the rule by which calls slowed an object that was shedding.

## The problem

One `kill -9` of the owner at the full rate gave a p99 of 13 to 31 s in five runs of five, with 380,000 to 1.7 million 429s. A 429 costs about a tenth of a grant, and a buyer who gets one comes straight back.
So 50,000 of them a second took all the room that the show had. [An earlier cure](a-crowd-that-comes-back.md) tried to tell a crowd that returns from one that leaves, and did not reach its verdict behind a deep backlog.
Its own table had the answer: refusing nobody served 15,900 a second, and the best shedding 12,300.

## The options

A model of the sale, with rough constant costs and 20% of headroom, gave these seconds until buyers had caught up.

| | shed at once | queue everything | wait for credits and for room among the calls |
|---|---|---|---|
| owner killed | never | 0 | 0 |
| owner paused for 15 s | never | 5 | 42 |
| majority away for 10 s | never | 50 | 47 |
| provider down for 30 s | never | never | 11 |

## How the details were settled

| question | choice | why |
|---|---|---|
| What is a credit? | A limit on what a node has under way, repeated on every answer | A lost frame leaks nothing, and a calm object's frames are byte for byte what they were |
| How many? | 200 ms of work, by the clock while the queue is not empty, plus those at the gate | By the worker's time, an object that waits for its loop or its calls would take seconds of work. A slow disk must cost no credits |
| A host that works in waves? | Twice the longest recent gap is added, up to a second in all | With credits for less than a wave, each wave is smaller than the last |
| Which node gets them? | Each in proportion to the demand that its requests report | Waits are then equal, however unevenly a balancer spreads buyers |
| When is one refused? | After 1 s if its line gains no ground, else after 5 s | A flat second refuses the backlog of a 3 s stall, which would have drained. A flat five is longer than clients wait |
| Peers of links 11 and 12? | They are sent no new field. A refusal costs a credit, and an owner refuses what would wait 5 s | The same two rules cover an owner that is short of memory, and more nodes than credits |

## Wrong guesses

- **That credits would replace `RepeatedRefusals` too.** A refusal for a full backlog may be one caller's alone, as when its kept refusals have used their room. If that cost the object's credits, a stranger could shut out every other buyer.
  We then rationed all refusals by the node, 128 at once and the rest after 250 ms. That delayed first refusals as well, and 17 tests said so. The class stays, and is smaller.
- **That a line could judge its gain by each quarter second, and be patient for one.** Answers come in clumps, a node's burst at a time, so a line that was draining looked stuck for over a second. It is patient for two.
  Smoothing the gain instead refused 7% of a burst, whose arrivals outweighed the answers for too long.
  The clumps also made a line that grew by a twentieth seem to gain, and its waits reached 1.44 s. So a gain must now leave less demand than the last. Going by demand alone refused bursts again.
- **That a wait could be counted through an owner's silence.** All who had waited 5 s were then refused in the moment when it came back. It now has a second first.
- **That a node can tell a takeover from an outage by its oldest request.** One that was itself paused sees only fresh ones, and gave the new owner ten seconds' grace.

## A crowd that would leave, through nginx

Three nodes shared two cores, and nginx and the buyers two more. The sale offered 6,000 holds a second for 20 s, which was too much, through 4,000 connections with `--refusals count`. Other shows had 100 a second.
Each row is one run, on a machine that was busy with other work. No answer was wrong, but the first two runs left requests unanswered.

| | nginx's `keepalive` | granted a second | 429s a second | p99, s | other shows' p99, s | gave up |
|---|---|---|---|---|---|---|
| shedding (16f8fa05) | 64 | 1,769 | 73 | 32.5 | 12.2 | 67,975 |
| credits (f8708a2d) | 64 | 2,582 | 0 | 32.1 | 8.1 | 15,620 |
| shedding | 4,096 | 3,493 | 2,149 | 8.7 | 1.0 | 0 |
| credits | 4,096 | 4,196 | 0 | 14.5 | 0.8 | 0 |

Credits granted a fifth more, but shed nobody, so those who were served waited longer. The larger effect was the proxy's: with 64, each request opened a connection, and the crowd waited in the accept queues, where no rule sees it. The example now has 4,096.

## What it costs

- A crowd that would go away is shed later, and behind a pool that holds under a second of work it is not shed at all. A proxy's own queue then needs a time-out.
- A buyer who is refused starts again at the back.
- Calls with no short time-out no longer slow an overloaded object. They wait on disk, up to their destination's backlog.
