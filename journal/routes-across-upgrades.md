# A change keeps its object across upgrades

**Changed since.** `app.retired` [no longer excuses a route](bugs/044-a-moved-route-paid-twice.md).

**Decision.** A node refuses a jar that sends a request other than a GET to another object than an earlier jar did, unless the jar
retires the old route. An owner that routes a request differently from the node that forwarded it answers 503, and keeps nothing.

## The problem

A key is remembered by the object that answered. On a real cluster we moved `POST /pay/{id}` to another type. During the upgrade, a repeat
reached an owner that did not have the route for that type. Its 404 was kept and marked as final, so the client said `Refused` of a saved
change. After the upgrade, the same key and bytes ran a second time, on the other object.

## Options

| option | verdict |
|---|---|
| Keep keys apart from objects. | Every change would need a write on a second shard. |
| Compare routes of the same shape. | Two routes of one shape always take the id from the same segment. This misses `/x/{id}/pay` taking requests from `/x/{id}/{verb}`. |
| **Compare every pair of routes that overlap.** | Chosen. `ChangingRoute` builds the most general request that both match, and asks whether each wins it. |

The name to retire includes the old type, so that it does not excuse a second move later. A jar that has run before is still always
admitted, so rolling back a deliberate move is not checked.
