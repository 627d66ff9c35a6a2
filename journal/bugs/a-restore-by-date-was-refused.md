# A restore by date was refused

**Fixed** before any release. Nothing was loaded or lost.

**Found by** `promise-check.py --backup`, in its first run after [eras](../the-backups-time.md) came.

**How it showed.** `restore --at` and `cluster --restore --at` said that the cluster "was made for the moment 2166-05-24…".

**Cause.** A cluster now knows its moment by a name that no clock can make ambiguous. The command compared that name with the date that it was given. No test gave `restore` the right `--at`.

**Fix.** It takes the name or its date, and prints the date. That costs nothing.

**Test.** `ContinuousBackupIT` now restores with `--at`.
