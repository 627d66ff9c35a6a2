# Two of HTTP's three forms of date were ignored in a `Retry-After`

**Found by** an independent test of what the code assumes about other programs.

**How it showed.** A call that was refused until a date 20 s ahead, in the form of RFC 850 or of `asctime`, was repeated 11 times before then.

**Cause.** `RetryAfter` parsed only the preferred form. It also measured the date against the node's clock, which may differ from the service's.

**Fix.** One formatter reads all three. The wait is counted from the response's `Date`, if it has one.

**Cost.** `Date` has whole seconds, so a wait can be up to a second longer than was asked.

**Test.** `RetryAfterTest.eachFormIsReadWhateverTheNodesClockSays`.
