# A stranger who looks like a crowd

**Open, and no rule in the node can end it.** A reviewer listed it from the documents.

A stranger with an address for each WebSocket sends just what as many buyers send. If he comes first he keeps every place, and a rule that made way for the next buyer would let him push buyers out in turn.
Likewise, his writes through a route that the application opens to him are correct writes, and may not be dropped. They fill the disks as any others would.

Only the application knows who may do how much. Its authenticator is asked about both.

**Narrowed.** With IPv6, one host could be such a crowd for nothing. The addresses of a network of 64 bits now count as one, for places and for the authenticator's queue (`Source`).
Honest callers in one such network share, as they do behind one address of IPv4. `TenantsTest.allTheAddressesOfOneIpv6NetworkAreOneStrangers` shows it.

**Test.** `TenantsTest.oneWhoCameFirstStillLeavesABuyerAPlace` is expected to fail. So is [a script for the disks](../../faults/outside/open/slow/a-stranger-fills-the-disks.py).
