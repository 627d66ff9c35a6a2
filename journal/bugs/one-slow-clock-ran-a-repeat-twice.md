# One node's slow clock let a late repeat run twice

**Fixed** for every key that has a date: [a shard keeps those](../forgotten-keys-dates.md). What follows came before that.

At first only the date in a client's key counted. A caller's own key could still run twice if most clocks went back, though it named its time in `Holdfast-Key-Time`. The entry node now passes that time on, as a detail that an earlier owner ignores.
It costs such a request about 25 bytes on the link, and the refusals that the clients' keys have after the cluster has passed through the same time twice. `KeyDatesTest.soIsOneUnderACallersOwnKey…` and `GatewayTest.theTimeOfACallersOwnKey…` show it.

Two cases cannot be mended. A key with no time is promised only its hour, since telling it from a new one would take keeping it for ever. And of keys that an earlier release has forgotten, no date was stored.

We tried to mend the second (fa9c942e): a shard that has had keys, and has no record of dates, refuses every date that is an hour older than its first record. That refused the repeat.
But a shard that only had plain keys looks the same. With clocks a day fast at its first dated key, it then refused every client's change for a day, and no operator could end that. Clocks that are already back at that moment defeat it anyway.
So it was not taken. `KeyDatesTest` has both cases, and `aRepeatOfAKeyFromBeforeThatIsRefusedToo` is expected to fail.

**Found by** a review of [how nodes judge a key's age](../a-keys-age.md). Each went by its own clock, so a slow one admitted a repeat whose key had been forgotten. It also ended honest changes in `OutcomeUnknown`.

**Fix.** Once a second, `ClockPoll` asks four linked peers in turn for their time, and all of them while any disagrees. Keys are judged, and `Holdfast-Time` is given, by the median. Timers still go by their owner's own clock.

| rejected, by reasoning | why |
|---|---|
| A shard stores the latest time of any key that it has forgotten, and refuses earlier ones. | It needs no clock. But after one clock has been years ahead, the shard refuses every change for years. |
| Go by the latest of all clocks, and never back. | One fast clock then spoils them all, until the whole cluster is stopped at once. |
| Go by the coordinator's clock. | One wrong clock there reaches every node. |

**An independent test broke the first version twice.** Every node asked the same first four, so three wrong clocks of seven misled them all. And a second with no readings, as after a pause, ended the correction. It is now kept, unless the clock has just been stepped by as much. Both cases then passed on real nodes.

**Cost.** Eight small frames a second for each node, which wait for other packets, and two for each link while a clock is wrong. They can keep an idle link from closing. They are in link version 11.

**Clocks that are set back** still misled their nodes for a few seconds, and all nodes if they were most. A node now leaves its wall clock's steps back out of its own vote (`ForwardClock`), and ignores them between polls (`KeyClock`).
It follows such a step only towards the median, so one fast clock spoils nothing. An independent test found that it did not when it had only one peer, so of two medians it now takes the one nearer its wall clock.
That has a cost. If most clocks were fast and are put right, `Holdfast-Time` stays ahead until most nodes have restarted, which they may do in turn. Both clients follow it. A program that dates keys by its own clock gets 412 meanwhile, if the lead is over 50 minutes.

**What that left.** A restart forgets the lead. So a repeat could run twice if most nodes restart with clocks over five minutes behind their earlier time, or in the few seconds after one does. And a key that one fast clock had dated never aged, since each later call gave it the present time.

**Tests.** `KeyClockTest` and `ClockPollTest`. `KeyDatesTest` has what they left.
On three real nodes, one of them 30 minutes slow, 965d927b admitted a key of 65 minutes there and refused a new one. With the fix all three did the opposite.
