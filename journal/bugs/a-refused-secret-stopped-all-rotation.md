# One refused secret stopped the rotation of all

**Fixed.**

**How it showed.** One secret got a value that `define` refused. When the authenticator's token was replaced later, the old one stayed valid.

**Found by** an independent test of the operator's tools, at 1a9ff1cd.

**Cause.** Each reload took all the settings, the refused one too, and failed as a whole.

**Fix.** The node then tries all but one of the changed secrets, and each by itself. It logs the name of each that keeps its old value.

**Cost.** Each try takes a second, and code that must be stopped waits for one that succeeds.

**Test.** `ReloaderTest.aSettingThatIsRefusedHoldsUpNoOther`.
