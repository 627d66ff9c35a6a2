# A mistyped database URL printed its password

**Fixed.** The driver's log is off, and the command names the slip itself.

**Found by** an independent test that staged other people's reports: a URL with no database, with a slash too many, or with `user:password@host`.

**The cause.** `Driver.parseURL` logs the whole URL when it cannot read it.

**The same mistake elsewhere.** With `&` in place of `?`, or `;` in place of `&`, the password became part of a name, which the server's complaint quotes. With a port, `user:password@host` passed for a host.
The parser of the command line quoted a URL that had lost its `--to`. All are refused without being quoted.

**Two other slips** had no error that named them. A mistyped type printed nothing and exited with 0, and now lists the types that the cluster's jars have declared. An unknown host now gives the cause that the driver had wrapped.

**The tests.** `DatabaseUrlTest`, and `ChangesIT.aMistypedTypeIsRefusedWithTheTypesThatThereAre`.

**The cost.** A reader can no longer be started long before the deploy that brings its type. With `--follow` it waits 12 s for that.
