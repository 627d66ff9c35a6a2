# One show's long holds made another's short ones late

**Found by** an independent test's reading of [admission](../admission-by-answers.md), and then shown in a test. One show's holds last a day, and another's 6 s. Their provider serves 100 charges a second in order. All of the second show's 278 holds were charged late.

**Cause.** The first show could queue an hour's charges. Objects take turns within a node, but not at the provider. And an object's first call was judged by the time-out of its node's latest call, which might be the day.

**Fix.** A node remembers the shortest time-out of late. A first call is judged by that, and so is every call while they queue beyond the node. Nor may any queue there for over half of an attempt's time-out (`CallDebt`).

**Weighed, and not built.** To bound the attempts under way, so that the queue forms in the node. One show's calls that a provider keeps would then hold up another's, unless that bound were shared out too.

**Cost.** At a provider that is behind, a show with long holds gets 429 as others do. A show with very short ones shortens the others' queue there, to half a second at the least.

**Test.** `CallDebtTest.showsWithHoldsOfADayMakeNoShortOnesLate` fails without the fix.
