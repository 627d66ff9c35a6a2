# A record at c623e1b5

An independent tester read most of what had changed since 2d95dd09 in rows, queues, calls, routing, feeds and replication, and recorded thirteen runs of real clusters under faults.
[The verdicts](../faults/outside/verdicts.md#at-c623e1b5) have their seeds, and the plants. No run lost a write or gave a wrong answer. The three bugs are all in calls, and two need no fault.

## A call that no timer names limited the sale

A hold made a charge, which its timer named, and in the same turn posted a mail to another destination. With that declared to take 20 a second, 400 of 3,000 holds were granted.
With the mail service down, exactly 16,384 were, and then none. With the same mail posted a turn later, all 3,000 were granted, as they were by 2d95dd09.

The time-out belonged to the turn (`ObjectQueues.onTimeOutSet`), and each lane gave it to all of that turn's calls. The script is `a-mail-service-limits-the-sale.py`.

## One show's charges got another's buyers refused

The provider had room for any number of charges. A show with holds of two minutes had 100 buyers a second.

| the provider, and the other show | refused | with that show idle | at 2d95dd09 |
|---|---|---|---|
| 30% of charges take 4 s. It sells one hold of 2 s each second | 713 of 2,000; 1,293 of 3,000 | 0 | 0 |
| 3% of attempts fail, and all of its own. It has 200 buyers a second | 1,165 of 2,000; 1,549 of 3,000 | 0 | 0 |

By reading, `Pace.isSlow` took uneven answers for a queue, under which all objects go by the shortest timer. And `Pace.onRefusal` counted one object's failures against its whole kind.
The lead was a storm that refused most holds while its provider was well. The script is `one-shows-charges-get-anothers-buyers-refused.py`.

## An ended call expired under its attempt

After `calls --end`, an attempt that is under way is to have its time. But the order put the call in doubt, so a timer that came due hastened it, and it expired at once.
The provider's approval came 3 s later, within the attempt's time-out, and was dropped. With the timer an hour away, the handler got it. The script is `an-ended-call-expires-under-its-attempt.py`.

## What held

- A new owner reads a show's request keys in parts. [many-keys.py](../faults/outside/many-keys.py) repeated old keys among new ones while it did.
- Rows are now encoded as their turn commits, and grow in place. [map-model.py](../faults/outside/map-model.py) compared 3.9 million steps with a model, with values of up to 70 kB, deletions and undone turns.
- One show's hanging charges, at 1,200 buyers a second over HTTP/1.1, no longer shut out another. That one had 15 of 1,750 buyers refused, and no hold expired.
- While holds were refused for want of room for calls, no read and no release got 429, in the two storms that were searched.

## Leads

1. A kind of call that has once had a time-out keeps it on that node, so later calls with none are limited too. A turn that sets a timer on an old call times its new ones. Both were only read.
2. `calls --retry` after `--end` should expire a call early in the same way. So should a clock that is set back.
3. Charges that are refused for good count towards an object's 16,384 open calls, so a long sale may stop though its provider is well.
4. `calls --end` was not tried during faults, nor answers that go to files, nor a proxy before the provider. Leaps were not tried with payments.
5. Listings had only 38 observations. Four cores kept no shard busy for long, so the ranking of hosts was probably not reached.
