# Late answers over HTTP/2 stopped all of a node's calls

**Found by** an independent test of calls. A provider kept one show's 25,000 approvals past their time-out, and then sent them. No call left the node for 9 to 15 s, and another show's holds expired uncharged.

**Cause.** For each stream that closed, a retired connection looked through all its calls for one that was not overdue. So the work grew with their square.

**Fix.** A call leaves the overdue ones when it ends, so two sizes tell.

**Cost.** None.

**Test.** `WaitingBytesTest.aHundredThousandOverdueCallsAreAnsweredWithoutStoppingTheThread`. In the original case, the other show's charges left within 0.2 s.
