# A stream ended before lost files, as if it had everything

**Fixed.**

**Found by** an independent test of the backup, on real processes.

**How it showed.** The newest files were gone. `export` refused that backup, but `changes --cursor` exited with 0, 296 writes short.

**Cause.** Only the search for the newest moment read the file `reached`.

**Fix.** Both go by one rule (`Catalog.lossAfter`). A stream gives what there is, saves its cursor, and fails. With `--follow` it says so, and waits for the nodes to heal the place.

**Cost.** One get for each run of the command, and one at each standstill.

**Tests.** `ChangesIT.aStreamFailsWhereTheNewestFilesAreGone`, and [the script](../../faults/outside/mended/a-stream-ends-before-lost-files.py). Seeds check that it raises no false alarm.
