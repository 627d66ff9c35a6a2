# A client for Java 17 and Spring Boot

**The problem.** The client needed Java 25. Under Spring Boot 3.5.16 its calls threw `NoClassDefFoundError: JsonApplyView`: Boot sets `jackson-annotations` to 2.21 whatever a library asks for, and Jackson 3.3 needs 2.23.

| option | verdict |
|---|---|
| Shade Jackson into the client | Not built. A caller's own annotations would no longer be read. |
| Move the whole project to Jackson 3.1 | Tried. Nine of the node's JSON tests failed: repeated names that nothing reads were refused, and so was a locale with a script as a key. |
| Only the client and its rules ask for 3.1 | **Chosen.** It runs under Boot 3.5.16, 4.0.10 and 4.2.0, which `ReleaseIT` builds outside the checkout and runs on Java 17. |

- A locale as a key is now written and read by our own rule, with 3.3's text for all 1,160 that were tried. On 3.1 one with a script came back as another. `@JsonAnyGetter` on an `ObjectNode` needs a later Jackson, so that case left `StableOrderTest`.
- A project with both the client and the test kit would have got 3.1 for both. The test kit therefore demands the node's version exactly.
- The client's tests run the node's JSON on 3.1, so the node's parsers take a pool of buffers that both versions have. It has no lock either. Its cost was not measured by itself.
- Virtual threads, `HttpClient.shutdownNow` and the sequenced collections are used where the JVM has them (`NewerJava`). On 17 each watch has a platform thread, and `close` ends calls and watches one by one.
- Releases of Boot 3.5 before 3.5.16 were not tried. Those that set annotations before 2.21 will not work.
