# A busy object's delayed charges stayed behind until their holds expired

**Found by** [sales with an outage](../when-the-provider-returns.md). **It is narrowed, and still open.**

**How it showed.** The full sale's provider was down for two seconds. About 33,000 of that time's 40,000 holds expired.

**Cause.** `BacklogWindow` gives an object with no spare time 128 attempts, even for calls whose time-outs will cost it more. By reading, backlogs could also take so much memory that new calls joined them, and admission did not hear of that.

**Fix.** A backlog that can still beat its time-outs keeps 1,024 attempts. An object refuses writes while its service answers and a call with a short time-out would find no memory. Backlogs leave half of the memory, and one that is too late reads only two pages ahead.

**What is left.** In one run about 11,000 still expired. To send those before all new calls would stop the sale for seven seconds after a long outage, by arithmetic, and was not built.

**The 1,290 holds that expired in later runs were probably no loss.** The benchmark abandons two payments in a thousand, whose holds must expire, and that is as many.
One audited sale at the full rate had `--abandoned 0`, 2,000 watchers, 20 cores and an outage of 2 s. None of its 460,000 holds expired. The slowest charge took 7.2 s, and the slowest verdict 9.8 s, so there is little to spare. The script, which needs 32 cores, was not run.

**Cost.** The buyers' worst second in that run had a p99 of 3.4 s, against 0.9 s.

**Tests.** `BacklogOrderTest.norDoesOneWhoseObjectIsSlowToTakeItsAnswers` and `TimedCallsTest.norMoreThanMemoryCanKeepUnderWay`. The two bounds on a backlog's memory have no test of their own. [A later change](../calls-in-time.md) saved a short outage's holds.
