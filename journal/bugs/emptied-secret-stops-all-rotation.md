# One empty secret froze all the others

**Found by** an independent test of the guards. After one file was emptied, replacing another had no effect, so a stolen token stayed valid.

**Cause.** `SecretWatcher` read and refused all files as one set.

**Fix.** It judges each file alone, and keeps only the unusable one's last value.

**Cost.** Emptying a file still revokes nothing, since it looks the same as a write that failed. The node warns.

**Test.** `SecretWatcherTest#anEmptyOrMissingFileHoldsBackNoOtherSecret`.
