# An approval in the network

## The problem

An overloaded sale among 33 hosts failed its audit with three holds, of two million, that had expired although the provider had written their 200 at 185, 110 and 109 ms before their time. The audit allows an answer 100 ms to travel.
The owner logged no doubt and no stall. The three expired within about a thousand versions of each other, and the provider's machine was repeating 100 to 250 TCP segments a second. Linux waits at least 200 ms before it repeats one on a time-out.

The contract lets a hold expire, with a refund, if the network withheld its 200. But a timer that passed an answer which had arrived would look the same, and nothing records when an owner reads one.

## Telling the two apart

This sale has nearly every answer written within 350 ms of its hold's time. We ran it twice on nine busy cores:

    ./holdfast bench sale --nodes 3 --rate 14000 --duration 15s --watchers 0 --other-shows 100 --other-rate 100 \
      --hold-time 1s --provider-delay 800ms --provider-spread 0.1 --provider-protocol h2c

| of 210,000 holds | expired | of those, after a timely 200 |
|---|---|---|
| no packet lost | 4,011 | 0 |
| a fifth of the provider's packets dropped | 119,602 | 66,830 |

So we take the fleet's three for the network's. **That is not proved,** but [a record of the packets](old-reports-staged-again.md) later bore the mechanism out. The audit is unchanged, and fails such a run.

## Options

| | |
|---|---|
| While an attempt is under way, let timers wait a further 300 ms | Not built then, but [later](bugs/approvals-expire-behind-a-full-socket.md), with waits that overlap. It would save an approval from one lost packet, though not from two. But every timer of a busy object would be 300 to 600 ms late, of the second that it may be, and requests wait from 900. |
| Keep charges from being sent that late | The three charges had probably waited in a backlog for most of their holds' ten seconds. Without one, the network must withhold an answer for over nine. |
