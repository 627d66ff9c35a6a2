# Ordinary S3 set-ups got no backup, or were never pruned

**Fixed.** An independent test of what the code assumes about other software found these, with a stand-in for S3 that behaved as each store's documents or users say.

| what showed | cause | fix | checked against |
|---|---|---|---|
| A role, as on EKS, was passed over for the next identity | The SDK looks for its `sts`, `sso` and `ssooidc` modules by name | They are included | the stand-in, which answers for STS. Single sign-on was not run |
| A bucket with Object Lock refused every put | No checksum was sent | Each put has `Content-MD5` | the stand-in, and the error that Amazon's users quote ([kopia 711](https://github.com/kopia/kopia/issues/711)). MinIO with a default retention took our puts before too |
| Nothing was ever deleted | The SDK sends a CRC32 where older stores want an MD5 ([its issue 5805](https://github.com/aws/aws-sdk-java-v2/issues/5805)) | `LegacyMd5Plugin` | a real MinIO of 2024-12-18, which refused before and accepts now |
| The marker got 501 for ever | The store has no `If-None-Match` ([a report about B2](https://github.com/lance-format/lance/issues/5614)) | A get, and then a plain put | the stand-in |

Bodies are also no longer sent in Amazon's chunked coding, which some stores do not take. No real Amazon, B2 or R2 was at hand.

**Tests.** `S3BucketTest`. The four first cases pass.

**Cost.** An MD5 over each upload, off the loop, and six more jars. On a store without conditions, two nodes that begin a backup at once may each write a marker, and one then begins afresh.

**Left as it is.** A store that takes the bucket only in the host's name, and S3's directory buckets, which cannot list from a name on. Both fail with the store's error.
