# Unknown components are kept by identity or by place, never by resemblance

**Replaced.** Nothing is carried any more: [a jar uses a value only if it knows all of it](bugs/035-old-code-gave-away-components.md).

**Decision.** Old code keeps the components that it lacks in a record that it read, and in one that it builds over another in the
same named place. It no longer compares records to find which one a new record continues. Where the two rules leave a doubt, the
write fails with an error that says what to do. The guide had the rule.

## The problem

[The first version](stored-schemas.md#keeping-what-the-code-does-not-know) paired a changed element of a list with a stored one
if they shared a value that no other element had. Its random test passed, because every generated element had an id and no value
ever passed from one element to another. Rolling a real cluster back showed otherwise:

- Two players swapped ranks. Each row shared a rank and a prize with its index, so Bob got Alice's bank account.
- A cart's line for one television became a line for one pen. They shared the quantity, so the pen got the discount.
- A task that was changed and moved, and whose id was 0 and so not stored, was taken for new and lost its note.

## The options

| option | why not |
|---|---|
| a better score for resemblance | `(tv, 1)` to `(pen, 1)` and `(open, 1)` to `(done, 1)` are the same edit, and need opposite answers |
| pair only elements that are equal | It is still a guess when two are equal, and helps only code that rebuilds an element without changing it |
| an annotation that names an element's id | It is sound, but the old jar must already have it, and a `Map` says the same with no new API |
| **refuse** | chosen |

The price is that old code cannot change an element of a list that holds a component which it lacks, even in place. That is a 500
until the newer jar is back. `MergeCheck` counts over the whole value and not over one list, so it also refuses a rebuilt record that
moves to another list or key in the value, and a built record in the place of one that has moved. Both were accepted before.

## What else was wrong

- A record whose constructor rebuilds its parts lost their components even in `cell.set(cell.get().get())`, since the parts were not
  the instances that had been decoded. `Sources` now holds the whole stored record, and the parts continue its parts. A list in it is
  paired by index only if it still looks exactly as it was read. That pairing [now happens as the record is read](carrying-components-by-place.md).
- A record was remembered as read only if its own cell or map had unknown components. So one from another cell, or from a message,
  counted as built and inherited from what it overwrote. `UnknownComponents` now decides this for the object, for each record class.
- A cell shared its decoded value unless the type had an array. But a constructor can copy a list into an `ArrayList`, and a change to
  that showed in later reads although it was never stored. A cell now inspects a value once, as it decodes it, and shares it only if
  each list and map is one of the JDK's unmodifiable ones. We did not time this. It skips numbers and text, and lists of them.

## What is still lost

A record that is rebuilt and stored under another key of an `OrderedMap`, or in another cell, starts with no unknown components. The
same count could be kept for a whole turn, but it would refuse any turn that removes one entry and adds an unrelated one, and it would
still miss a move that takes two turns or a message. The guide and the promises say so, and the guide shows how to move a record safely.
