# One object's 503s steered a client's other calls to a node that hung

**Fixed in both clients.** No outcome was false.

**How it showed.** Found by a tester of the clients. One of three nodes was paused, and a quarter of a client's holds went to a suspended show. Of 750 holds on healthy shows, 12 used up their 30 s in Java and 15 in TypeScript, and about 100 took over 5 s.

**Cause.** Any 503 counts against its node, though it may speak of one object. In Java both live nodes were therefore always shunned, like the paused one, and the choice among all three was random. Each attempt at the paused one doubled the time-out.
TypeScript moves the one node that all its calls share on to the next, which may be the paused one.

**Fix.** Each client remembers which nodes gave no answer at all when they were last tried, and a call's first attempt avoids them. Repeats still try them, and so find out when they are back.
The Java client avoids them [only while some node is shunned](a-restarted-node-got-no-more-calls.md). When all are shunned, the Java client's repeats prefer one that answers too.

**Tests.** `GuideTest.aFirstAttemptAvoidsASilentNodeEvenOnceItsShunningHasLapsed` and `whenAllAreShunnedOneThatAnswers503IsPreferredToOneThatIsSilent`, and in TypeScript "one object's 503 steers no other call to a node that gave no answer".

**Cost.** The first calls that meet a hung node still lose 2 s. If the only sound node was silent, calls first go to one that answers 503, until a repeat has reached it.

**What we tried.** Our first fix had only the Java client's preference among shunned nodes. The paused node was then the first choice whenever its shunning lapsed.
Not counting a 503 against its node at all would keep calls at one that is cut off.

**A tester's attack, at e0f3fb00.** The first case was rerun with both clients: all 750 calls were answered, the slowest in 44 and 27 ms. With turns of 2.5 s in place of the 503s, both answered all within 2.2 s, where Java at 50b9371e failed five. A TypeScript client with a second of patience left a cut-off node after restarts in turn. A Java client with onlyTheseNodes() sent no more calls to a node that had been restarted, which 50b9371e did not do; no call failed.
