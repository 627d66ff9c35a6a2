# The authenticator saw only a header's first line

**Found by** an independent test of the guards. Behind HAProxy, which adds its own line to `X-Forwarded-For`, a stranger chose their address.

**Cause.** Handlers got all lines joined, and the authenticator the first.

**Fix.** Both read `RequestHead.joinedHeader`. The check of origins also looks at every `Authorization`.

**Cost.** A request that repeats its token's header no longer passes on the first line.

**Test.** `GatewayTest#theAuthenticatorReadsEveryLineOfAHeader`.
