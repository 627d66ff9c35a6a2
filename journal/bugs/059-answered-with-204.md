# A call that was answered with 204 was sent for ever

**Mended.** An empty body is read as an empty string or as `{}`, and an answer of type `Void` takes any body.

**The cause.** No type could be read from no bytes, and an unreadable answer is no answer. That still holds for a record that has components, so an empty 200 never pays a hold.

**The test.** `AnswerSizesTest.anEmptyBodyIsAnAnswerWhereNothingIsNeededOfIt`. It cost nothing.

**Left as it is.** A body of over 1 MiB cannot be read, so its call is sent again, and `Calls` now says so. Parking it would break the promise that an unreadable answer is no answer:
one large error page would end a charge.

**Review.** The outside case passed, and the code was read. An empty body is also no answer for a number or an enum, which is right. No new test was tried against it.
