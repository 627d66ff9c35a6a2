# New calls and retries take turns

**The decision.** A `Dispatcher` keeps new calls and due retries in two queues, and starts one from each in turn.

## The problem

A change to feeds made a story in `PaceStoriesTest` fail: none of 4,000 refunds reached the provider. In that story the provider answers
503 to each charge until it is refunded. After 64 failures the dispatcher takes it to be down, and starts 50 attempts a second.

The trace showed about 3,100 charges sent in the first second, and 50 a second from then on. Their retries joined the one queue before the holds
expired, so the first refund stood behind a minute of attempts that had to fail. Its answer would have lifted the limit.
The simulator allows 45 seconds without progress. The change to feeds did not touch calls. We suppose that it only shifted how many
charges left before the limit began, but did not compare the traces.

## The options

We built only the last.

- **New calls first.** A steady stream of them at the destination's limit would keep a failed call from ever being tried again.
- **Do not count a 503 towards being down.** A service that is overloaded says just that, and must not be flooded.
- **Take turns.** Neither kind can starve the other, and the limits are as before. Order within each kind is kept.

A new call still waits for earlier new calls. A call that is read back from the store counts as new.
