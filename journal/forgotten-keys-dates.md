# A shard forgets keys, but never their dates

**The problem.** Only clocks told a new key from a forgotten one, and [each fix](bugs/one-slow-clock-ran-a-repeat-twice.md) left a narrower case. The last was one node that was a day fast for 0.3 s: a key with its date ran again four hours later.

**Decision.** An owner logs the date in a key's text before it logs the key, and refuses an unknown key whose date was admitted in a generation that has been dropped (`KeyDates`).
A repeat has the same text, so it is either found or refused. That proof mentions no clock. The keys and the clients are unchanged.

Dates are kept as spans, in one record of format 8. A span grows ahead by its own length, up to a minute, so a busy shard soon rewrites the record only once a minute, and a moment's wrong time spoils little more than a moment.
Old spans are joined across their narrowest gaps. A date that is over five minutes ahead is kept to the millisecond, or a stranger could have tomorrow's sale refused. Once a shard has 1,024 spans, such a date gets `clock_ahead`.

| rejected, by reasoning | why |
|---|---|
| A key carries a generation that its shard gave out. | A client must ask each shard before its first change, and released clients gain nothing. |
| Keep only the latest forgotten date. | One key that is years ahead stops the shard for years. We once took that for a reason against storing dates at all. |
| Refuse a key whose text is ahead. | The fast node admits it all the same, and it becomes young again when its date comes. |
| Collect the dates as a generation is dropped. | It reads every key, where the drop is one range deletion. |

**Costs and limits.** If the cluster passes through the same time twice, over an hour apart, new keys with dates from the first pass end in `OutcomeUnknown`. A shard could tell those from repeats only by keeping every key for ever (`KeyDatesTest.aNewKeyRunsThoughTheClustersTimeHasGoneBackByHours` is expected to fail). Keys that were stored before format 8 have no record.
A plain key pays for one test of its prefix, and a dated one for a pattern and a short search. We have not timed either. The simulator's seeds send only plain keys.
