# Larkfield's page could resend an order whose key had expired

**Fixed.** Nodes judge a key's age by [the cluster's time](../a-keys-age.md). What follows is the earlier attempts, which went by the buyer's clock and have been removed.
In the first, the page gave the client a `deadline` by the wall clock, in place of a timer.

**How it showed.** It was found by reading. A tab that is reloaded 50 minutes after an unanswered order, and whose laptop then sleeps for half an
hour, would repeat the order under a key that had been forgotten. Its buyer could be told "taken" by their own hold.

**Cause.** Timers stand still while a machine sleeps, and the client's own limit by the wall clock counts from the call, not from the key's first use.

**Test.** In `holdfast.test.js`, a change is not repeated after its deadline. No test puts the page itself to sleep.

**Cost.** A call has one more option.

**Review.** By reading, the deadline is checked after the credentials and the wait for a connection, just before each attempt. A wall clock that is set back still defeats it.

A second review took the fix out, and saw its test fail.

**A clock that is set back.** After a reload, the page no longer repeats an order if its clock reads over a minute before the order's time. It shows "No answer came" instead, even if the key is still kept. In `orders.test.js`, that case failed without the fix.

A tester of that fix showed that [a tab which stays open](an-open-call-outlived-its-clock.md) still did.

**What stayed open** was a clock that is set back to within 55 minutes after the order, followed by a reload. Seventy minutes with the clock set back by sixty look just like ten minutes, since a page has no monotonic clock that outlasts a reload.
Never repeating after a reload would leave every such buyer without an answer. Asking a node for the time before each order and each repeat was not tried.

**A tester's attack, at aca0e3f2.** The page's scripts were run in Node against a real cluster. A tab that stayed open still repeated its order after its clock went back a day, as at 50b9371; the hour that expires the key was not staged.
