# Both clients reported an unknown outcome for a success with text or a redirect

**How it showed.** An independent test of the clients had a handler answer `Reply.text` or `Reply.redirect`. The change was made, yet the call and each repeat ended in `OutcomeUnknown`.

**Cause.** The clients settled a change only on a 2xx with JSON, a rule from before handlers could answer anything else.

**Fix.** The mark alone settles it. What does not fit is an `UnreadableAnswer`, which TypeScript now has too. We did not return the text, since the caller's type would then lie.
A browser hides all of a redirect from a script, so a page's change asks for it as a 200 with `Holdfast-Status`.

**Our first version** did that to every 3xx of any request that named its cluster. An independent test of the fix showed a cache replacing its copy by an emptied 304, and 0.1.0's Java client taking a 307 for a success.

**Cost.** In a browser, a redirect from another origin or a node of 0.1.0 still ends in `OutcomeUnknown`.

**Tests.** `GreetingsTest.aSuccessWithTextOrARedirectSettlesAChangeAtOnce`, its twin in `holdfast.test.js`, and `GatewayTest.onlyAChangeThatAsksGetsARedirectInAFormThatABrowserShowsIt`.
