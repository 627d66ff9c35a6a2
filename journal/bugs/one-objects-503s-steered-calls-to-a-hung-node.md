# One object's 503s steered a client's other calls to a node that hung

**Narrowed in the Java client, and open in the TypeScript one.** No outcome was false.

**How it showed.** Found by a tester of the clients. One of three nodes was paused, and a quarter of a client's holds went to a suspended show. Of 750 holds on healthy shows, 12 used up their 30 s in Java and 15 in TypeScript, and about 100 took over 5 s.

**Cause.** Any 503 counts against its node, though it may speak of one object. In Java both live nodes were therefore always shunned, like the paused one, and the choice among all three was random. Each attempt at the paused one doubled the time-out.
TypeScript moves the one node that all its calls share on to the next, which may be the paused one.

**Fix.** When all are shunned, `Guide` prefers those that answered 503. So an attempt that timed out is repeated at a live node.

**Test.** `GuideTest.whenAllAreShunnedOneThatAnswers503IsPreferredToOneThatIsSilent` failed without that preference. In the tester's case Java now answers all 750, the slowest in 2.04 s.

**Cost.** If the only sound node has just timed out, calls go for up to 3 s to one that answers 503.

**What is open.** In Java the paused node is still the first choice whenever its shunning has lapsed, which costs those calls 2 s. The TypeScript client is unchanged, and its test "one object's 503 does not take other calls from a node that serves them" is expected to fail.
Not counting a 503 against its node would keep calls at one that is cut off, so each call would have to remember where it has failed. We did not try that.
