# In a browser, a read that gets a redirect is Refused with status 0

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** A `GET` handler returned `Reply.redirect`. In Chromium, on the node's own origin, the read ended in `Refused`, "status 0". In Node it ended in `UnreadableAnswer` with 303 and its headers.

**Promise.** P92: `Refused` means that the answer is no. client/README.md: "A marked success with text or a redirect ends in `UnreadableAnswer`."

**Cause.** A browser shows a redirect as status 0 with no headers. [The earlier fix](clients-never-settle-a-raw-success.md) has only changes ask for it in another form. `#deliver` then takes any status of a read that it does not know for a refusal.

**A likely sibling.** A proxy's redirect to a page of maintenance or of login should be a final `Refused` too.

**The fix that its finder proposed.** End a read whose `response.type` is `opaqueredirect` in `UnreadableAnswer`, or let reads ask for `Holdfast-Status` too.

**Script.** [a-browser-takes-a-redirect-for-a-refusal.py](../../faults/outside/mended/a-browser-takes-a-redirect-for-a-refusal.py). It failed twice of two, and its control passed.

## The fix

A read whose answer is a hidden redirect ends in `UnreadableAnswer`. The client's test fails without it, and the script passes.

**What we undid.** We first had reads ask for `Holdfast-Status` too. Nodes refuse that on purpose: a cache could keep the disguised 200 for others.

**Cost.** A proxy's redirect of a read cannot be told from the handler's, and ends in the same way.
