# An ill-formed locale was read as another, and blank text as the empty `URI`

**Fixed.** Both get 400.

**How it showed.** Found by testers of [the strict reading of JSON](blank-text-was-read-as-null.md), on real processes. The key `"2021-02-30"` was the root locale, and `"de-DE junk"` was `de`.

**The cause.** Jackson trims text, and leaves out what it cannot understand of a tag. The check saw no keys, and only values that had lost everything.

**The fix.** Values and keys now share one rule (`LocaleText`): a well-formed tag, Java's form such as `en_US` if it names what a tag can, or the empty text of the root locale. Only empty text is the empty `URI`.

**The tests,** in `JsonFormatsTest`. `anIllFormedLocaleIsRefusedAsAKeyOrInPart` and two cases of `anyOtherIsRefused` fail without that. `everyLocaleThatIsWrittenIsReadAgain` covers all of the JDK's locales, and caught a first attempt that refused the root.

**The cost.** A key which an application has itself made ill-formed, such as `Locale.of("en", "USA")`, is written and then refused. As before, a value is written as its tag, so the JDK's old `no_NO_NY` comes back as `nn-NO`.

**A tester's attack, at ea777e01.** 34 spellings of locales, as values and as keys, and six links went to real nodes of both builds; only those that 50b9371e had misread, such as `zh_TW_#Hant`, and a blank link were newly refused.
