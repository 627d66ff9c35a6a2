# With payments off, a charged buyer got no refund

**Fixed.**

**How it showed.** A cluster that had charged buyers was started with `payments=off`. A paid hold was released, and no refund was sent, then or later.

**The cause.** With `off`, Larkfield declared its calls retired, which silenced the very check that would have refused the start. Its refund then did nothing.

**The fix.** It retires nothing, so a cluster that has had payments refuses `off` as it refuses any jar that has lost a destination.

That was not enough. A jar that has run before is always admitted, so that an upgrade can be rolled back. A cluster could therefore go from off to on and back,
and while its nodes restart in turn, one with `off` can take over a show that has charged. So a show notes its first charge in a cell, and under `off` such a show
throws where it would have charged or refunded. The turn is undone: a release gets 500, and an expiry is parked. It costs one write for each show.

| other option | why not |
|---|---|
| refuse any jar that lacks a destination, even one that has run before | No upgrade that adds a destination could be rolled back |
| declare the calls under `off` too, and let refunds wait | It needs a URL that leads nowhere, and a cluster that never has payments would pile up a refund for each expiry |
| keep the refunds that are owed in a map, and send them once payments are back | Expiries would no longer be parked. But one node with a wrong setting would then go unnoticed for longer, and every show would pay for two more declarations |
| refuse a jar that lacks a destination if only its settings differ from a later one's | The history knows jars only by what they declare. And a node that crashed during a change of settings could not start again |

These were weighed, and none was built. Nothing is lost meanwhile: once `payments` is set again, a retry through `holdfast parked` ends those holds and sends their refunds.

**The way back was shut later.** A jar that has read the setting of a destination's name, and then goes without that destination, is no earlier version: it knows of those calls.
It gets the full check although it has run before (`JarSchema.hasSwitchedOffAnyOf`). Every example names its URL's setting so. The rule needs nothing new in the history, and a true rollback still passes, since its jar never asks for that setting.

**Cost.** Once one node has had a provider, a node that crashes with `off` starts again only with the provider's URL. So does a cluster that had already gone back to `off`. An application that gives the setting another name is not guarded.
A node that is still running with `off` can take over a show that has charged, until its turn to restart comes. The cell guards that time.

**The tests.** `PaymentSettingsTest` has both ways to `off`, and the node that is still running. Each failed without its fix.
