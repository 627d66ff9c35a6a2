# `inspect --state` showed half a turn, skipped entries, and failed on some values

Independent tests of the operator's tools and of the guards found these.

| how it showed | cause | fix |
|---|---|---|
| An order that moved between two maps in one turn was shown in both, or neither. | Each map and lane was a scan of its own of the live store. | All are read from one pinned view. |
| Pasting "and more:" skipped entries after a key with a tab. The key `--json` ended the paging, and one with `@` read a file. | The hint blanked control characters, and picocli expands `@` files. | The hint is `--after=` with the key as JSON in ASCII. No command reads `@` files. |
| A number of over 1,000 digits, or a map's key that was very long or half a surrogate pair, gave a stack trace. In a call's body, it made the owner seem silent. | A node's own JSON was read within the bounds on a stranger's. | `OwnJson` reads it. |

We rejected reading again until nothing has changed, which never ends for a busy object.

**Cost.** A pin waits until the store's recent writes have been drained, so the reading has a thread of its own.

**Test.** `InspectStateIT`.
