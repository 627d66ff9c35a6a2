# Damaged backups, and losses after a restore

**Decisions.** Every byte of a backup is under a checksum, and a restore refuses a folder that has any file changed, missing or extra.
The coordinator remembers each shard that has been restored, so one that later loses every copy reopens empty and is not sealed again.

## The manifest had no checksum

`backup.json` held the checksum of each shard's file, and also its length. The check read the whole file, but the load stopped at that
length. So one flipped bit in a digit gave a restore that succeeded with 208 rows of 300. A flipped bit in `epochs` could have let new
calls overwrite restored ones.

The manifest's own checksum is now in `backup.json.sha256`, in the format of `sha256sum`. A field inside the JSON would have needed a
canonical form to leave itself out of the sum, whereas two files are compared byte for byte. The check and the load also split a file with the
same code. `BackupFolderTest` flips each bit of a small backup, and cuts each file at each length.

A file may also change between the check and the load, which can be hours apart. Checking the sum again at the end of the file would be
too late, since a damaged chunk's keys would stay in the sealed shard when a later run loaded a sound copy over them. Clearing the shard
before each load would let two runs of the command undo each other. So the check notes a CRC of each chunk, and the load sends no chunk that differs.

## A shard that lost every copy looked sealed

A shard serves only if its own head names the cluster's backup. After a loss of every copy the head is empty, so `accept-loss` left the
shard sealed, and `status` advised loading a backup that might be a year old or long deleted.

These options were weighed, not measured.

- **Open any shard whose record shows an accepted loss.** That needs no new state. But a shard that lost its copies in the middle of a
  restore would open empty, with its data lying in the backup. And the head also holds the number of epochs in earlier clusters.
  Without that, the shard's new messages would be numbered below its old ones, and be dropped as repeats.
- **One flag for the cluster, set by `restore` at its end.** A command that is interrupted after the last shard has opened leaves
  the flag unset, and nothing would look wrong until the loss.
- **A copy of each shard's origin in the coordinator, written by its owners.** It needs no command to finish, and it has the epochs.

We took the last (`RestoreRegistry`). An owner that finds no origin in the head asks the coordinator once. If the shard was restored
before, the owner deletes whatever is there and serves it empty, since an old disk may hold half of the backup and so half of an object.
The origin then says that the shard was emptied, and a repeated `restore` reports that in place of claiming that every write is there.

## What is weak

The copy is written just after a shard opens, and again by its next owner after a rebuild of the coordinator. A shard that loses every
replica while there is no such copy, as when the coordinator's disks go together with its own, stays sealed. `restore` then loads it
again, which is safe but needs the old backup. [That has since been mended](bugs/a-restored-shard-stayed-sealed.md).
