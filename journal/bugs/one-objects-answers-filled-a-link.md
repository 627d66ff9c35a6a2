# One show's listings got another show's buyers refused

**Found by** an independent record of clients' requests at 2d95dd09, and then alone on real nodes.

**How it showed.** While 32 clients read pages of 1.3 MB from one show, 7% of a quiet show's holds got 429 `link_full`.

**Cause.** An owner refused every request of a node whose link had 2 MB waiting, whoever's answers those were.

**Fix.** A full link has a reserve of 2 MB more, of which an object may take as much as it leaves (`LinkShares`). What an answer has beyond that share gets only its own object refused.

**The same mistake elsewhere.** At the entry node, a crowd that waited in its line used up its shard's room, and the shard's other objects got `node_full`. A line now counts only against objects that have one.

At first sockets' inputs had the reserve too, and a story showed handshakes running that could not be answered. Their output goes in streams, so they still need room in the link itself. They are repeated, and no client sees that refusal.

**Cost.** A link that takes nothing is given about a dozen more large answers, or 2 MB of small ones, before all are refused. A quiet object's answers still wait behind the large ones on the link.

**Tests.** `SharedRoomTest`.
