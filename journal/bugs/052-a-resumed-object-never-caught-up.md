# A resumed object never caught up

**Conclusion.** While an object's parked events are retried, a sender whose messages are among them must wait. So the queue only shrinks, and the retry reaches the timers.

**How it showed.** Under 2,000 messages a second, a resumed object's parked messages grew from 17,226 to 106,102 in a minute, and its parked timer never fired.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** One message was retried for each wait at the gate, while new ones joined the queue behind it.

**Fix.** `Replay` takes 256 at a time, and `DeliveryEvent` answers that sender "out of order" until its queue is empty. A queue of 13,000 and all that came meanwhile were handled within the first ten seconds.

**Test.** `ParkedReplayTest.aQueueDrainsThoughItsSenderKeepsSending`.

**Cost.** The waiting messages stay in their sender's backlog, and resume up to four seconds after the queue has drained.

**Review.** On real processes nothing was left waiting ten seconds after the resume, and the test fails without the fix. `MessageStormTest` resumes and suspends receivers under a stream and through takeovers, and the order held.
