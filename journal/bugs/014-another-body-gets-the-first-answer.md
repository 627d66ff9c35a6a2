# Another body under a used key got the first one's answer

**Fixed.** A key's row holds 120 bits of the request's SHA-256, in place of its checksums.

**How it showed.** A hold for another seat, with a buyer's name chosen to match the checksums, got the first hold's 201.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Requests were compared by two CRCs, which are linear.

**Fix.** The digest shares a field with the caller's, whose length tells a new row from an old one. Old rows are still compared by their CRCs until
they expire, so a repeat across the upgrade gets its answer. The checksum that relates two callers' requests stays, since matching it only earns a
422.

**Test.** `KeyUseTest`.

**Cost.** Each kept key takes about 6 more bytes, and one SHA-256 of the request, which was not timed. An older build cannot match a new row, and
answers its repeat with 422. Keeping the checksums beside the digest made a kept refusal larger than its test allows.

**Review.** On real processes, a hold that the earlier build had granted was repeated with the same answer after an upgrade, and another body under its key got 422.
An earlier build is now [kept from reading the new rows](an-earlier-build-opened-a-later-folder.md).
