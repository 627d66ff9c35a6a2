# One long decimal stopped a type's tables for good

**Fixed.** A decimal that PostgreSQL's `numeric` cannot hold is written as a string.

**Found by** two independent tests, whose handler multiplied a `BigDecimal` seventeen times and did not round.

**How it showed.** The reader ended with "value overflows numeric format", named no object, and did so again at each start.

**The cause.** `jsonb` keeps numbers as `numeric`, which has 131,072 digits before the point and 16,383 after it.

**The same mistake elsewhere.** A database in LATIN1 stopped at the first `€`, and is now refused at the start. One in SQL_ASCII stopped at the escape of U+FFFD, which is no longer sent.
A user's own index can still refuse a row. The reader then tries that statement's rows one by one, in a transaction that it drops, and names the first that fails.

**The tests.** `PostgresFormsIT.aDecimalIsANumberIfItFitsAndOtherwiseText`, `aDatabaseThatCannotHoldAllTextIsRefusedAtTheStart` and `aRowThatTheUsersOwnIndexRefusesIsNamed`.

**The cost.** A stream into a LATIN1 database, which worked while all text fitted, must move to one in UTF8.
