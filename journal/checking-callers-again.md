# Refusing to serve anybody by default, and checking watches again

## No authenticator

**The problem.** With `--tls` and no authenticator, a node beyond loopback logged a warning and served everybody. An operator could believe it guarded while any stranger listed Larkfield's buyers and released their holds.

**The decision.** Such a node exits with status 2, before it opens a port or its data folder, unless it has `--allow-anonymous`. `--insecure` counts as that flag too. It already says that whoever reaches a port is trusted,
and opens the admin port, so a second flag would have broken those clusters and guarded nothing.

## Revoked tokens

**The problem.** A watcher was asked about once. A token that was revoked or had expired kept its watch for as long as the socket lasted.

| option | verdict |
|---|---|
| Close every watch after a minute | It keeps no credentials. But 50,000 watchers would make 830 handshakes a second, and each would get a whole view of up to a megabyte |
| Have the authenticator return an expiry | It changes the API, and does nothing for revocation |
| Ask again on the HTTP threads, or on those that push | Holds or pushes would wait behind the signature checks, and for two seconds behind a stuck one |
| Ask again on a thread of its own | Chosen (`Rechecker`, `Reauthentication`). With no authenticator there is no thread and nothing is kept. The code that pushes is unchanged |

We built only the last.

**Spreading.** A sale's watchers join together, so a fixed period would bring them due together for ever. Each term is drawn from 30 to 60 s. For 50,000 that is 1,100 checks a second, and in `ReauthenticationTest`,
where all join in one instant, no second has 2,200. Those of one tick of 100 ms share a trip to the helper thread.

**Memory.** A request's line and headers may be 32 KiB, which for every watcher would be a third of the heap. They are kept as strings, within 2 KiB for each place, shared among all.
Keeping only the headers that the first check read would be smaller, but a later check may read others.

**One rule for all failures.** A watch that cannot be checked is closed, and its client is checked as it reconnects. That covers a request that found no room, an authenticator that throws or hangs,
and one so slow that a check is a minute late. So a revoked token keeps a watch for two minutes at the very most. [That has since become one](bugs/an-emptied-secret-revokes-nothing.md#watchers).

**The cost.** A one-time ticket fails its second check, so its watch reconnects every 45 s. An authenticator should accept a watch's ticket for as long as the session lasts.
We have not run the sale with an authenticator, since Larkfield has none.
