# One failed look at a backup gave an older moment

**Fixed.** An independent test of what the code assumes about other software found it, with one `stat` that got EIO, and with one listing from S3 that ended within its headers.

**How it showed.** The backup was whole. `cluster --restore` and `export` succeeded, and had none of the last 20 writes.

**Cause.** `FolderBucket` asked `Files.isDirectory`, which says no for any error. `S3Bucket` trusted any 200, and the SDK reads an empty body or a page of HTML as an empty listing.
Either way one run's files vanished from the reader's view, with the claims that would have shown the hole.

**Fix.** An error is never an absence. The folder reads attributes and lets errors through. A listing ends only with a page that says that it is the last, and a get with no length and no bytes fails.
A reader also opens a cluster's folder as the thing that must exist, so an unmount in the middle of a read is an error, and not a row of missing files.

**Tests.** `FolderBucketTest.aFolderThatCannotBeLookedAt…`, and `S3BucketTest`. Both first cases pass.

**Cost.** None that we can measure. Such a command now fails, and must be run again. One that follows the backup waits.

**Not done.** We considered asking every get for a `Content-Range`. A store may answer 200 to a range that covers its whole file, and each file has a checksum anyway.
