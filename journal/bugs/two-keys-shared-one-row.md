# Two keys shared one row, and two texts one value

**Fixed.** Every key and text has a form of its own, which [the manual](../../docs/changes.md#tables-in-postgresql) gives.

**Found by** an independent test of the connectors, with a key that had a NUL and one that had the six characters of its escape. Removing one deleted the other's row.
That values had U+FFFD for a NUL or half a pair was on record. Two keys of a stored `Map` could so become one name.

**The cause.** The escape of keys did not escape its own backslash, and that of values lost what it replaced.

**The fix.** `PostgresForms` uses one escape for keys, texts and names. It escapes a backslash only where that would pass for one of its three escapes, so a path or JSON within a text stays as it is.
A key of 1,024 bytes can grow to 6,144, and a row of an index holds 2,704 after compression. We built a hexadecimal form for long keys, and took it out again when its test passed without it: escapes always compress enough.

**The tests.** `PostgresFormsIT` sends 5,000 generated texts and 341 keys of the greatest length through a real server, and reads each back by the manual's rule.

**The cost.** Such a value now has six characters where it had U+FFFD. The tables are filled again once, so no row keeps its old form.

**Not chosen.** Doubling every backslash is simpler, but would change ordinary text.
