# `inspect --state` showed only an object's first timers, calls and messages

**Fixed.** It was on the list of the commands' limits.

**Cause.** Only maps had pages. Each kind of work ended at 1,000 items, or sooner at a megabyte.

**Fix.** Each kind has a `next`, and a name such as `#timers` by which to ask for the page after it. A query's bytes are unchanged. Each page is of its own moment, so a call that fails between two pages can be missed.
An owner of 0.1.0 gives no `next`, and shows nothing under such a name.

**Test.** `InspectStateIT.followingEachHintShowsEachCallOnce`.
