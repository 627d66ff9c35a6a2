# A watcher that sent pings got no heartbeats

**Mended.** Only messages and heartbeats put the next heartbeat off.

**How it showed.** Found by a tester of the clients. A watcher of an idle show asked for heartbeats, and pinged every 2 s, as a library or a proxy may. It got ten pongs and no heartbeat in 20 s. A script sees no pongs, so it would take the node for dead.

**Cause and fix.** `Watcher` timed the silence from its last write of any kind. It now leaves pongs out, and the pings by which a crowded node asks who is there.

**Test.** `WatchersTest.andGetsThemThoughItKeepsPinging` failed without the fix, and the tester's watcher now gets seven heartbeats.

**Cost.** A quiet watcher that pings, and wants no heartbeats, now gets the node's own pings too.

**A tester's attack, at e0f3fb00.** The first case was rerun and gave seven heartbeats in 20 s. Watchers that pinged twenty times a second through ten takeovers under load got no damaged message, and then four heartbeats in ten idle seconds, like those that did not ping. TLS was not tried.
