# The TypeScript client dropped the path of its node's address

**Fixed.** Both clients append a call's or a watch's path to the address, and refuse an address with a query or a fragment.

**How it showed.** A proxy served one cluster under `/staging/` and another at its root. A client of the first wrote to the second, and reported a success.

**Cause.** `new URL("/tallies/t", base)` replaces the base's path. Java's `URI.resolve` does the same, but that client refused any address with a path.

**Options.** Refusing the path in TypeScript too was one line. We keep it, since a prefix is a usual way to put a service behind a shared host, and the cost was one small function in each client.
The Java client fetches its map under the path as well. The map's own addresses are nodes, and have none.

**Tests.** "calls and watches keep the path of their node's address" in `holdfast.test.js` failed without the fix. Java's is `HoldfastTest.callsWatchesAndTheMapKeepThePathOfTheirNodesAddress`.
