# Five changed tests, checked

[The speed work](the-speed-work-judged.md) left five tests that only their authors had checked. An engineer who wrote none of those changes read each against 2d95dd09. None lets a bug through that it caught then, and one was tightened.

| test | what changed | verdict |
|---|---|---|
| `proxies.test.js` | It waits for a proxy's port, where it waited for any answer. Three tests are new. | As strict. That wait asserted nothing, and a test now meets a proxy that no request has warmed. The new test of TLS does not show that a proxy refuses a node with a wrong certificate. |
| `ChangesIT` | Tables must equal the export with one word escaped, and a label's NUL must be escaped, where it had to be replaced. Four tests are new. | Stricter. The old answer let two values share a form. The new expectation is still made from the export, and first asserts that the word is in it. |
| `MirrorTest` | Only additions. The four decodings come before an assertion that is itself later than 2d95dd09. | As strict. A twin test holds the other side of that threshold. |
| `LinesTest` | A new owner is sent 12 and then 24 of 500 requests, where it had to be sent all at once. Its first window is 4, not 16. | As strict. All 500 must still be sent, within six ticks and with none refused, and the smaller window makes that harder. The old assertion demanded [a bug](bugs/a-new-owner-got-every-line-at-once.md). |
| `ResponseDecodingTest` | An answer that is cut after its last chunk counts as whole. | Right by RFC 9112, section 8, and every other cut must still fail. But it left open whether such a connection is used again, where its last bytes could pass for the next answer. It now asserts that for every cut. |
