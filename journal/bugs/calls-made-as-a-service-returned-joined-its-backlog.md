# Calls that were made just as a service returned joined its backlog

**Found by** the simulator's new check of recovery.

**How it showed.** After an outage of three seconds, 59 holds that were granted with the provider well were not charged within their ten seconds.

**Cause.** A kind of call counts as down until its first answer, which takes a round trip. Until then, each call that had waited for 100 ms was sent to the end of the backlog.

**Fix.** That happens only if an attempt has failed that began after the call came (`KindQueues.review`).

**What failed.** To go by when the failure came left 57, since failures take a round trip too.

**Cost.** A round trip's worth of calls is queued as the service returns.

**Test.** `RecoveryStoriesTest`, with its short outage.
