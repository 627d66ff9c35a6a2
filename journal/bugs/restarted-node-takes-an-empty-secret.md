# A restarted node took an empty secret

**Found by** an independent test as a new user. A failed command left a secret's file empty. Running nodes kept their key, but one that restarted admitted an empty key.

**Cause.** Only the watcher checked for an empty file. The start had its own reading.

**Fix.** `TextFile.secretIn` is the one reading of a secret, at the start, at a reload and for a destination's credential. It refuses an empty file.

**Cost.** A node with an empty secret does not start. Leaving the setting out instead was rejected, since an application may then declare no authenticator.

**Test.** `ConfigurationTest#anUnusableSecretIsABadSetting`.
