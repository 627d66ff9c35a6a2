# Names, and what other programs send

## Names

After 50 ms or any failure, a look-up gave the last address, whatever its age, so a stranger got a call's token.
Waiting for every look-up would throttle calls behind a dead name server, where each takes 5 s. So calls have their own memory (`CurrentAddresses`).
An answer lasts 1 s. It stands in during the next look-up only if that began within 2 s, plus the time that the last one took. A failure forgets it.
It goes past the JDK's cache, whose times JMX's agent fixes before `main`. Links and the coordinator use that cache, [whose times are now set all the same](bugs/jmx-fixed-the-memory-of-names.md).

That left two holes. The dialer kept each answer for another 5 s, and a busy connection never asked at all, so an old address that still answered kept its calls for ever.
The dialer now keeps one for 250 ms, and a pool with open connections asks twice a second (`NameWatch`). The options were:

- **Ask before each call.** Every charge would wait behind a slow name server.
- **Give connections a greatest age.** It costs handshakes when nothing has moved, and is slow when something has.
- **Retire a connection at the first answer that lacks its address.** A name server that gives a few of many addresses each time would empty the pool again and again.
- **Retire it once answers have lacked it for 2 s.** This is what we do. A name whose few addresses change only every minute still costs new connections each time.

A failed look-up retires nothing: a connection still leads to the peer that it was made with.

## Repeated names in JSON

Jackson's switch would let a second `status` win, and tracking names ourselves would tax every request. So only a body that was refused for a repeat is read again.

The first design read it with its first values and with its last, and accepted it if the two were equal. That was wrong: an author's `equals` may compare only an id.
It also refused a name that came three times, and any repeat for a class without `equals`.

`RepeatedNames` now notes where each value of a repeated name begins, and accepts the body only if Jackson skipped them all.
A skip by an author's deserializer does not count, since a common loop reads a value and then calls `skipChildren` regardless.
So a map, a tree, a deserializer by hand and whatever Jackson buffers (the fields before a type's id) all count as reading, and refuse a repeat. So does a field that is read, even with equal values.

## Charsets

One rule serves requests, forms and answers (`Charsets`): a body that is sound UTF-8 is that, and otherwise its declared charset decides.
An East Asian charset is tried first, since a check found that 一 in GBK is also sound UTF-8, and was read as the Cyrillic һ.
Trusting the label first would garble programs that declare ISO-8859-1 by default and send UTF-8, which we have always read correctly.
A request is not recoded where it enters, since `bytes()` promises what was sent, and signatures are checked against that. Its charset travels as one more of the request's details, which an older owner ignores.

## Codings

Equal lengths, `deflate` without its wrapper and lists of codings are read. A body that stays encoded fails its attempt.
Plain text under a coding's label is passed on. "Sound UTF-8" was too weak a test for that: a short Brotli body is its text between a few control characters.
A compressed request is still refused as JSON, with the cure.
