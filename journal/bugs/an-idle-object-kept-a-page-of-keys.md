# An idle object kept a page of keys that was not charged

**Fixed.**

**Found by** an engineer who extended `RetainedHeapTest` to what the speed work had added.

**How it showed.** Twelve objects each missed twenty keys of a large map, and went idle. They held 497 kB, and were charged 105.

**Cause.** Another worker reads a page of keys for a filter, and the object takes it in its next turn. Until then nothing counted it, and a filter that was given up kept it.

**Fix.** A page is charged from when it is asked for, and is given up with its filter (`InheritedKeys.weightBytes`).

**Cost.** A short page counts as 32 kB too.

**Test.** `RetainedHeapTest`, with `KEYS_THAT_ARE_READ_FOR_A_FILTER`. That test had kept its first histogram's text while it took the second, which hid about 300 kB of any gap. It no longer does.

**What the test covers.** We set the weights of three structures to zero, in one build.

| structure | result |
|---|---|
| `TableFilter` | Two uses fail |
| `EncodedRows` | None fails, since `Section` also charges 64 bytes for each row, which covered them: 1.52 MB were freed, and 1.55 charged |
| `RecentChanges` | None fails. It holds at most 8 kB between batches, which is below what the test can tell |
| a relay's queued pushes and folded copies | Not covered. They are in the views' budget and not an object's, and only reading says that `Mirror.weightBytes` counts them |
