# A rename reached the public API

**Fixed.** `Feed.Copy` has its name again.

**How it showed.** The Javadoc was read beside the guide. A relay's copy of a view was called `Feed.ReplicaLog`, so an application of 2a26d29 with a binary feed, such as its Larkfield, could neither compile nor link.
`holdfast certs` also told its user to "ReplicaLog each folder to its machine".

**Cause.** 50e0631e renamed the protocol's `Copy` as a word, and not as a type. No test noticed, since the examples were renamed with it.

**Tests.** `ReleasedApiIT` has every public signature of that release's API, client and testkit. No other was missing. All of its examples also compile against today's API.

**Cost.** An application that was built between 50e0631e and this fix must change the name back.
