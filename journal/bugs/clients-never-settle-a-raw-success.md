# Both clients reported an unknown outcome for a success with text or a redirect

**How it showed.** An independent test of the clients had a handler answer `Reply.text` or `Reply.redirect`. The change was made, yet the call and each repeat ended in `OutcomeUnknown`.

**Cause.** The clients settled a change only on a 2xx with JSON, a rule from before handlers could answer anything else.

**Fix.** The mark alone settles it. What does not fit is an `UnreadableAnswer`, which TypeScript now has too. We did not return the text, since the caller's type would then lie.
A browser hides all of a redirect from a script, so a request that names its cluster gets it as a 200 with `Holdfast-Status`.

**Cost.** In a browser, a redirect from a node of 0.1.0 still ends in `OutcomeUnknown`.

**Tests.** `GreetingsTest.aSuccessWithTextOrARedirectSettlesAChangeAtOnce`, its twin in `holdfast.test.js`, and `GatewayTest.aClientThatNamesItsClusterGetsARedirectInAFormThatABrowserShowsIt`.
