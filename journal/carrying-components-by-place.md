# Unknown components are carried place by place, and rebuilt parts are paired as they are read

**Replaced.** Nothing is carried any more: [a jar uses a value only if it knows all of it](bugs/035-old-code-gave-away-components.md).

**Decision.** The parts that a record's constructor rebuilds get their sources when the record is read, and not when it is written.
The layout of a write is widened for each place in the value, and not for each Java class. A component that was only carried is never
taken for a rename. All three came of a second round of upgrades and rollbacks on a real cluster, after
[the first](unknown-components-without-guessing.md).

## Parts that a constructor rebuilds

`Sources` knew the instances that were given to a constructor, and not those that it kept. Writing the parent was right, but a part
that was passed on alone counted as built: it lost its own note, and took the note of what it overwrote. `RebuiltParts` now pairs the
kept parts with the stored ones straight after construction. If that leaves a doubt, the read succeeds and a write of such a part fails.

A constructor may also put a shared constant in a part's place. Giving that a source would attach one value's components to every use
of the constant. So the record is constructed a second time, and an instance that both hold gets none. This runs only in an object that
has unknown components, and only if the constructor made a record. We did not time it.

A record that was read is no longer compared with its own stored form at each write, unless it holds such a constant or its accessors
make copies. That comparison had refused both remedies that the error advises for a mutable list: two writes, and `replace`.

## One class that becomes two

A newer jar split `Addr` into `Billing`, with `vat`, and `Shipping`, with `floor`. The start check compares places, and admitted it. Old
code then widened `Addr` once, so the stored shipping address had `vat`, and the newer jar saw a rename and could not read it. `Widening`
now follows places. A record that really moves still brings its components to a place where the newer jar has others. So a carried
component is marked in the layout, by listing it as retired too, and the rule about renames skips it.

**Not solved:** a moved component whose name the newer jar uses in the new place for another type. Old code may never have seen that
place's newer layout, so it cannot refuse, and a reader that skipped the component would drop it silently. The read fails, and the
guide says so.

## Smaller faults

- A question was decoded before its answer had marked the object as having unknown components, so it counted as built.
- `replace` was `clear` and then `set`, so a handler that caught its exception had lost the old value. It now encodes first.
- A deletion asked the running jar's feeds for their versions, so a jar without the feed took it from 50 back to 1. The versions are
  now stored under one prefix, which a deletion scans.
