# The object API

**Problem.** A timer set today may fire next week, on another node, in a newer version of the code.
The first sketch passed method references (`timers.set(id, delay, Show::expire)`), but a method
reference has no name that can be stored. Clients must also be unable to reach such handlers.

**Options.**

- Annotations and reflection. Names are stable, but nothing checks that a call's answer fits its
  handler until it arrives.
- Static constants, listed a second time where the type is declared. Typed, and checked at start,
  but each handler is written in three places and one of them gets forgotten.
- Declare handlers in the constructor, as state is: `expiry = self.timers("expiry", this::expire)`.

**Choice.** The third. There is one place and one name, the compiler checks the types, and an object
cannot set a timer without having said who handles it. Routes live in another table, so no URL leads
to such a handler. It also tells the runtime which outboxes an object adds to, so that a provider's
backlog refuses writes to shows and not to accounts. The price is that a bad declaration shows at an
object's first load rather than at the node's start, and that each load builds a small map.

**A call's handler gets the request back**, with the answer. So there is no separate context to
store: the JSON that the outbox must keep anyway is the context. Questions between objects work the
same way, and the asker stores nothing while it waits.

**Refusals are values.** In a sell-out most answers are "seat taken". An exception would have meant
"undo the turn and rebuild the instance" for the commonest answer. Only a malformed request throws,
and that keeps the instance if nothing was written.

**Stored values** are positional: a mask of the components present, then those. JSON would repeat
every field's name in every log entry, on three disks and two links. The cost is a rule for authors:
add components at the end. Enums go by name, though that takes a few more bytes, because reordering
constants is too easy and would corrupt silently. (That rule was not enough: values now have [schemas, by name](stored-schemas.md).)

**A wrong guess.** We took Jackson's `FAIL_ON_NULL_FOR_PRIMITIVES` to cover a missing field too. In
3.3 it does not: `{}` read as `count = 0`. A test of malformed bodies caught it, and primitives are
now marked as required.
