# A node cannot always tell whose key it is

**Open, and no rule can end it.** A reviewer listed these from the documents. None loses a write or runs one twice.

A node sees a key, a request and the name that the authenticator gives now. An upgrade, a secret or the authenticator's own state can change that name at any moment. So each row below is one history to the node, and its two readings want different answers.

| what the node sees | one reading | the other | what it does |
|---|---|---|---|
| the same key and request under two names | A renamed caller repeats, and must get its answer | Another caller, who must run and must not read that answer | 422, the only answer that harms neither's data. So a guess can block |
| the same key, with another request under another name | A renamed caller misuses its key, and should get 422 | Another caller's own order, which must run | [It runs](a-renamed-caller-runs-again.md) |
| the same key and request, first with no authenticator | Its sender repeats across the upgrade, and must get its answer | A stranger has guessed both | It gives the answer, which anybody could have had before the upgrade |

Storing the build beside each key would tell most renamings apart, but not one that the authenticator makes by itself, and that request would run twice.
Both clients' keys have 128 random bits, so nobody guesses them, and they never send two requests under one key. They can meet only the 422 after a renaming.

**Tests.** The four in `CallersKeysTest` that are expected to fail.
