# A test of late fixes to deploys and the backup

An independent tester read the changes since 353c4c5f to deploys, admin tokens and the backup, and tried them on three real nodes. The machine was crowded, and the load light.

## Found

| bug | failed | passed |
|---|---|---|
| [A stranger undid a deploy that added a route](bugs/a-deploy-passed-a-jar-that-always-fails.md) | one run before the fix | its control, 353c4c5f, and the fix |
| [A stale note of a step moved the backup's time](bugs/a-stale-note-of-a-step-moved-the-backups-time.md) | one run before the fix | its control, 353c4c5f, and the fix |
| [An outage counted towards the retention](bugs/an-outage-counted-towards-the-retention.md), which is open | two runs, one on 353c4c5f, and one on 370ccc74f | its control, and `--away` |

The third was first reported as a regression, with a wrong cause. 370ccc74f answers that report, and does not mend it.

By reading, `DateAudit` had ceased to ask that most clocks were slow before it excused a date. 74d15ffba put that back. The other changed tests and judges are as strict as they were.

## Held

The scripts are in [faults/outside/mended](../faults/outside/mended).

- `a-bad-jar-takes-no-sound-one-with-it.py`: a failing jar's turns of 50 to 900 ms do not count against the unproved jar before it. Four runs.
- `new-disks-keep-the-way-back.py`: the cluster goes back past two bad jars after every disk was replaced.
- `each-jar-has-its-own-zone-in-a-deploy.py`: 7,059 answers through three deploys and a rollback.
- `both-releases-read-a-place-that-was-away.py`: 2d95dd09 and 353c4c5f read the witnesses' files, and take their nodes back. Its first run failed: it killed a node while the place was away in format 11, which is known to leave a gap. That kill is now made only from 353c4c5f.
- `a-full-place-loses-no-retained-moment.py`: two runs, before and after 370ccc74f.
- The fixes' own scripts for a withdrawn admin token, a broken authenticator, a full place and a step while the place is away.

## Not tried

S3, five nodes, a rebuild between two unproved jars, the lag after a power cut, a jar's proxy selector and TLS context, and 6733fda56.
By reading, the admin port's thread now reads the token's file four times a second, so a hung mount there would stop health probes with no scrape.
