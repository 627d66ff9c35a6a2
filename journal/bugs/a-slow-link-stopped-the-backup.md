# A slow link stopped the backup, and kept it from being read

**Fixed.** Independent tests of the backup and of the limits found it, with links shaped to 1 and 20 Mbit a second.

**How it showed.** One file of 8 MB was sent again for ever. `export` of 300 MB failed with "did not complete before the specified timeout".

**Cause.** Each request had 60 s in all, however well it went. The socket's own time-out of 10 s also ran while a body was still draining from a buffer.

**Fix.** `WatchedHttpClient` ends a request only when no byte has moved for 10 s, and one more second for each 64 KiB that was written and is not answered yet. There is no other limit.

**Options.**

| | why not |
|---|---|
| a limit that grows with the file's size | It must suit the slowest link, so a dead server would hold a full file for many minutes |
| smaller files after a time-out | One more controller, and no help for readers |
| keeping the JDK's `HttpURLConnection` | By our reading, its `disconnect` waits for a blocked read, and under TLS for a blocked write. We did not try it |
| a virtual thread for each request, to be interrupted | An application's loops can keep all carriers |

So the SDK now uses its Apache client, whose abort closes the socket at once.

**Tests.** `WatchedHttpClientTest`. Both first cases pass, in 113 and 170 s. A put of 8 MiB to a MinIO that was paused, under TLS, failed after 162 s and three attempts, and the next one succeeded.

**Cost.** A store that falls silent during a full file is noticed after up to 138 s, and not 60. The lag shows it meanwhile. Small files still take 10 s.
Against MinIO on loopback with TLS, one run each on a busy machine, in ms:

| | before | after |
|---|---|---|
| 200 puts of 2 kB | 1,152 and 784 | 1,181 and 874 |
| 10 puts of 8 MiB | 555 and 436 | 597 and 688 |
| 10 gets of 8 MiB | 360 and 262 | 319 and 243 |

The puts include [the MD5](ordinary-stores-got-no-backup.md).
