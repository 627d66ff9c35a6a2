# A call that was answered with 204 was sent for ever

**Mended.** An empty body is read as an empty string or as `{}`, and an answer of type `Void` takes any body.

**How it showed.** A service answered a call with 204, as webhooks do, and was sent it again and again, although any 2xx is promised to be an answer.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** No type could be read from no bytes, and an unreadable answer is no answer. That still holds for a record that has components, so an empty 200 never pays a hold.

**The test.** `AnswerSizesTest.anEmptyBodyIsAnAnswerWhereNothingIsNeededOfIt`. It cost nothing.

**A sibling.** A call whose answer had over 1 MiB was also sent for ever, and counted towards its service being down, which slowed every other call to it. The transport now reports the status of such a response.
If that status is an answer, a handler for `Void` runs. For any other type the answer is unreadable and the call is sent again, but the tenth such answer parks it, some ten seconds later. So a large error page that passes
does not end a charge. `parked --retry` sends the call again with the same key. The tests are `AnswerSizesTest.aCallWhoseAnswersAreTooLargeIsParkedAndARetrySendsItAgain` and the one after it.
The cost is that a service which gives such answers for longer, and then recovers, needs an operator. The count starts again at a new owner.

**Review.** The outside case passed, and the code was read. An empty body is also no answer for a number or an enum, which is right. No new test was tried against it.

**Without the fix.** With a response of over 1 MiB taken for a failure again, both tests of the sibling failed, and so did `HttpCallsTest.aDroppedOrOversizedResponseFailsOnlyItsOwnCall`.
