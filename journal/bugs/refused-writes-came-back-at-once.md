# Buyers that a backlogged show refused came back at once, and took its time

**Found by** full sales under faults, once rule A7 refused holds that could not be charged.

**How it showed.** For minutes after each fault, buyers made 50,000 to 230,000 repeats a second, and the show answered hardly more than its usual demand. The runs did not count refusals by reason, so the cause is from reading.

**Cause.** A refusal for a backlog opens no throttle, so that reads go on. So nothing slowed a client that ignores `Retry-After`, and each of its repeats took a turn of the show.

**Fix.** An entry node delays its second and later such refusals of a key by 250 ms (`RepeatedRefusals`). That halved the 429s in [one small sale](../coming-back-from-a-fault.md#a-small-sale). It has not been run at the full rate.

**Cost.** Those clients hold their connections meanwhile. Requests without keys are not slowed.

**Test.** `RepeatedRefusalsTest`.
