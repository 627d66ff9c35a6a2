# New changes are refused after the cluster's time has gone back

**Open.** It is the price of [keeping the dates of forgotten keys](../forgotten-keys-dates.md), without which a repeat could run twice.

**How it shows.** The cluster passes through the same time twice, over an hour apart. The clients' new changes then end in `OutcomeUnknown` until it has caught up.

**Cause.** A shard refuses an unknown key whose date a forgotten one may have had. It could tell the two apart only by keeping every key for ever.

**Test.** `KeyDatesTest.aNewKeyRunsThoughTheClustersTimeHasGoneBackByHours` is expected to fail.
