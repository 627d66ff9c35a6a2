# After one stall, messages stopped for as long as their sender kept sending

**Conclusion.** Rows that were set aside come back three seconds after all older rows have had their chance, whatever happens to newer ones. Most stalls now set nothing aside at all.

**How it showed.** A receiver stood still for 3 s under a steady stream, and then idled for 45 s with 400,000 messages waiting.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A pair with rows set aside may not send. Its new rows therefore looked stuck and were set aside too, and each time that restarted the wait for the rewind.

**Fix.** `PagedIndex` notes the first row that is added after any was set aside, and rewinds once the window has held that key for three seconds. Calls get the same rule.
A pair that may not send counts as stuck at once, so the window gets past it sooner. And a stalled pair now [overflows to disk](060-a-slow-receiver.md) first, which needs no rewind.

**Tests.** `BusyPairsTest.messagesFlowAgainAfterAStallThoughTheirSenderNeverPauses` and `aPairThatWasSetAsideReturnsThoughOthersKeepGettingStuck`.

**What failed first.** With the rewind alone, two of the seven seeds of `simulate --losses` that had failed on late messages still did. Each refusal set its pair aside, and cost a slow pass over the whole backlog.
So the first sixteen stuck pairs now overflow whole, and each reads back one message when its back-off ends. All seven pass.

**Cost.** While rows keep getting stuck, the shard reads its backlog again once in each such round.

**Review.** The case and the seven seeds pass, and the second test fails without the rewind. `MessageStormTest` found no pair that stayed behind once its faults had ended.
