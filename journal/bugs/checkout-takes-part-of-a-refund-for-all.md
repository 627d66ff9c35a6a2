# The checkout example was wrong about money

**How it showed.** Independent tests, as a new user and of the guards, ran the example against a stand-in provider. A refund of 100 of 5,000 cents made the order `REFUNDED`.
A capture that got 502 and then 400 was called declined, so its buyer could pay again. A signed event of another system's charge got 500.

**Cause.** The example ignored the charge's `refunded` and the call's `mayHaveTakenEffect()`, and sent a message to an id that it had not checked.

**Fix.** Only a whole refund of a valid id is passed on. After a doubtful capture the order asks the provider for the payment's status, once a minute until that is final.

A capture that an operator ends was [mended later](an-ended-call-left-its-order-open.md).

**Tests.** The last three of `OrderTest`.
