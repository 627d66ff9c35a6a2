# Comments, quotes and byte order marks entered settings

**Found by** an independent test as a new user. A value kept its quotes or its trailing comment, and a secret its byte order mark. UTF-16 gave only "Input length = 1".

**Cause.** Each reader decoded its file by itself, and took all that follows `=` for the value.

**Fix.** Settings, secrets, credentials and admin tokens go through `TextFile`, which drops the mark and names the file. Outer quotes and ` #` are refused by line, since either reading would be a guess.

**Cost.** A value that really has them must be a flag or a variable. The checkout example reads its webhook's file by itself, and still keeps a mark.

**Test.** `ConfigurationTest#aByteOrderMarkIsNoPartOfASettingOrASecret` and `#aMistakeInTheFileIsPlaced`.
