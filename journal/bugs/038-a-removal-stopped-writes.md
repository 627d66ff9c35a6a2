# An admitted removal stopped writes for good

**Fixed.** A jar that has lost a component is refused at start unless it says `@Retired`, and then its writes succeed.

**How it showed.** With every node on a jar that had dropped `campaign`, paying a hold got 500 each time.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The check at start admitted a removal, and the check of each write then took the component for one that had to be carried.

**Fix.** `Compatibility` demands `@Retired`, and [the old value is kept](040-a-retired-component-was-gone.md) when it is overwritten.

**Tests.** `SchemaChangeTest.aComponentMayBeLostOnlyIfItIsRetired`, and `SchemaFamiliesTest`: the newest jar reads everything.

**Cost.** A jar that mends an older one after a rollback must declare the newer one's components. A jar that an earlier build admitted without `@Retired`
still starts, and its values that hold the component wait until a jar retires it.

**Review.** Its script passed on real processes, and its test fails without the fix. One case was left, and has since been fixed: [a value of over 2 MiB](a-large-value-with-a-retired-component.md).
