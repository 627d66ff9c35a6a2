# An API for all of HTTP

## The problem

A checkout against a Stripe-like provider worked only through a proxy written in Node. A call could send no token and no form,
a webhook's signature could not be checked, and a request could not wait to answer "paid". A permanent 400 was sent 273 times
in 12 minutes, and HAProxy's default health check got 405. This entry designs all four parts together, so that they share their words.
Parts 3 and 4 are shown as first designed. [Replies that wait](replies-that-wait.md) and [two-way sockets](two-way-sockets.md) say what was built.

## The examples

```java
// 1. A webhook, and a form.
.post("/shops/{id}/events", Shop::event).withHeaders("Stripe-Signature")

Reply event(Request request) {
  if (!isSigned(request.bytes(), request.header("Stripe-Signature"))) return Reply.badRequest("Forged.");
  ...
}
return Reply.redirect("/thanks").withHeader("Set-Cookie", cookie);

// 2. A call to a real service.
app.destination(Destination.at("bank", url).withBearerToken(file).withAnswers(it -> it == 200 || it == 402));
charges = self.httpCaller("charged", "bank", Order.class, this::charged);

Call call = charges.start(CallRequest.post("/v1/charges").withForm("amount", "500").withDeadline(ofMinutes(1)), order);
void charged(Order order, CallResult result) {
  switch (result) {
    case CallResult.Answered answer -> ... answer.status(), answer.headers(), answer.body(Charge.class)
    case CallResult.Expired expired -> ... expired.mayHaveTakenEffect()
  }
}
self.cancel(call); // NO_EFFECT, MAY_HAVE_TAKEN_EFFECT or TOO_LATE

// 3. A reply that waits (the first design).
PendingReply buyer = request.defer(ofSeconds(30), Reply.problem(408, "undecided", "Ask again.")); // a stored value, like Call
charges.start(charge, new Order(cents, buyer));
return buyer;
self.reply(order.buyer(), Reply.ok(paid)); // in a later turn; false if the deadline's reply came first

// 4. Two-way sockets (the first design).
.socket("/rooms/{id}/live", "guests").withHeaders("Cookie")
guests = self.sockets("guests", this::opened, this::heard, this::left); // opened(Socket, Request) may return a refusal
guests.send(socket, bytes); guests.sendToAll(text); guests.close(socket, 1008, "Be kind.");
```

In part 3 the row of the request's key would say "pending", and the turn that replies would overwrite it, so a repeat on any node
either joins the wait or finds the answer. The deadline is a timer, and its reply is given up front so that it needs no handler.

## Requests and replies

| question | chosen | rejected, and why |
|---|---|---|
| Which headers reach the owner? | Those that the route names. Any other request pays one byte between nodes, and no copy | All: a browser's headers are several times a hold's body, and hold credentials that no handler asked for |
| A header that was not named | Reading it throws, and names the remedy | Empty: a forgotten declaration would pass for a client that sent no `If-Match` |
| Two jars name different headers | Absent headers travel too, so the owner sees the difference and answers 503 | Sending only those present: the same silent mistake, during every upgrade |
| Are headers part of a key's digest? | No | Yes: tokens and signatures change between attempts, and an honest repeat would get 422 |
| Headers on a reply | Two new kinds of `Reply` | A component in `Success` and `Problem`: it breaks their constructors and patterns |
| The kept reply | A status of 0 says that headers come first, so old rows read as they did | A field in every row: a migration, for nothing |

Reading our server against RFC 9110 and 9112 found two gaps, both closed: `OPTIONS` got 405, and a target that is a whole URL got 400.
Replies have since gained `Date`, and a feed's refusal names the WebSocket version, as a two-way socket's did.
A request with two `Host` lines gets 400, since a proxy might check one and the node the other.

**One departure is deliberate: an HTTP/1.1 request without `Host` is served.** We refused it for a while (5f938fad), and that was a mistake. Eight of our own test classes and a script sent none,
so users' scripts and hand-written health checks will too, and those worked at 2a26d29. The refusal gains nothing, because the header chooses no route here.

## Calls

| question | chosen | rejected, and why |
|---|---|---|
| One kind of call, or two? | `httpCaller` beside `calls`, on the same lanes. A typed call's row is unchanged, and its answer's headers are never copied | Widening `Calls`: its request is both the body and the memo, and a `GET` has no body |
| How does a result travel? | Packed into the bytes of an ordinary answer, expiry too. The budget, parking and the hand-over to the next owner needed no change | New fields in each of those |
| Which statuses end a call? | The destination's `answers`, as before | A second list on each call: two rules for one thing |
| Who notices a deadline? | The calls' thread, where an attempt would begin. So an expiry cannot pass an answer that is on its way to this owner | A timer: punctual, but it throws that answer away. An author who wants that sets a timer and cancels |
| "May have taken effect" | In doubt, or any attempt timed out or got a status other than 4xx. The second half is one flag in the retry's row | Doubt alone: silence and a 502 cause no doubt, yet the card may be charged |
| Cancelling | Ends the call in the same turn, and returns what is known | Running the handler later: it needs a stored state "being cancelled" |
| Credentials | Only a path is in the `Destination`. The transport reads the file, so the runtime never holds the secret | A supplier: the application's code on the calls' thread |
| `Retry-After` | Puts off that call's stored retry, even if a timer waits for it | Pausing the destination: one limited account would stop all others |

A back-off that lies over four seconds ahead is taken as a sign that the clock was set back, and all retries then fall due.
So a `Retry-After` is added after that mark has been noted. The price is that a new owner, which brings retries forward by up to four seconds, does so for these too.

### An attempt that waited for a connection

The outside check saw attempts reach its bank seconds after their deadline or cancellation (L2 in [its verdicts](../faults/outside/verdicts.md#at-d8d7fdef-and-just-after)), mostly at a cold start.
Both were checked as an attempt was given to the transport, where it could then wait for a whole time-out.

| option | verdict |
|---|---|
| Give the transport the deadline | It knows no wall clock, and a cancellation would need a second mechanism |
| A `cancel` on the transport | It needs a hop to the pool's thread and a search of its queue, and a timer for each deadline |
| The pool asks `Attempt.isWanted` just before it writes | Chosen. One question covers the deadline, a cancellation, an operator's ending of the call and a fenced owner. The attempt's own object answers it, so nothing more is allocated |

Such an attempt ends as `WITHDRAWN`. As `UNSENT` it would have counted towards taking the service for down. It is not noticed before a connection comes or its time-out ends, so the handler can still hear late.
With the old pool, `WholeRequestsTest` saw the request arrive over both protocols. The cost, a reading of the clock for each attempt, was not timed.

## What was tried on a real cluster

Three nodes ran behind Debian's HAProxy and nginx, with a local service that demands a bearer token. Both `option httpchk` and
`option httpchk /health/ready` kept the live nodes up, and marked a killed one down. A repeat after the owner's death got the first
`Location` and cookie. A call that got 401 was answered once the token's file had been rewritten, and neither token was in any data folder or debug log.
A 429 with `Retry-After: 60` got one attempt in 20 s.

A cold HTTPS provider without HTTP/2 once gave a p99 of 5 to 22 s at 500 calls a second. It was tried again, once for each row, with Larkfield on three nodes of a busy machine,
and a provider in Node with an RSA key. The time is from a hold's request to its charge's arrival, over 12 s. No charge was repeated.

| the provider takes | p50 | p99 | connections | no wait is over 45 ms from |
|---|---|---|---|---|
| 300 ms | 5 ms | 725 ms | 461 | the third second |
| 1.5 s | 8 ms | 1,586 ms | 1,545 | the sixth second |

So only the first seconds are slow. The pool opens two or three times the connections that it needs, each with a handshake in the JDK's cold code. That is the likely cause, but it was not profiled.

## Forms and credentials under faults

Only the outside check had tried these. Now a third of the [forums'](../faults/README.md#forums-for-sockets-and-replies-that-wait) questions are forms with a repeated field, whose values have `&`, `=`, `+`, `%`, a line break and an emoji.
The handler copies the fields into its call, and the judge decodes each attempt with the JDK's decoder. The other questions are as they were, so raw bodies and JSON calls are still covered.

| question | chosen | rejected, and why |
|---|---|---|
| How is a stale token noticed? | The judge compares it with the file's history | The oracle answers 401: those calls would just expire, which is allowed, and fewer would take effect |
| Until when is a token's age counted? | Until its question was first asked. It may be 5 s past its replacement, or more just after a pause | Until the attempt arrives: the check is seldom free of faults that delay it |
| Does the simulator get a secret? | No. It checks that each attempt names the file, and has no such header of its own | A fake file in the fake transport: no production code would touch it, so the check could not fail |

| run, on a busy machine | result |
|---|---|
| five nodes with TLS, seed 5701, 37 faults | held: 8,632 attempts, 2,926 of them forms, under 98 tokens. The logs had 3,916 lines of traced turns |
| the plant `stale-token`, three nodes, 16 kills | `CREDENTIALS` broke 6,239 times, and nothing else did |
| the plant `logged-token`, the same | `CREDENTIALS` broke once for each node's log |

The files are searched once, at the end, so a secret in a log segment that was trimmed before then would be missed. A node logs at debug level only from its first restart on.

## What the calls' changes cost the hot path

`simulate engine hot` ran twice with them and then twice without, on a busy machine. A paid hold logged 680 bytes either way.
Its garbage was 13,031 and 13,174 bytes with them, and 13,278 and 13,096 without. The worker took 19.1 and 16.4 us with them,
and 18.2 and 22.1 without, so any difference is lost in the noise. The changes to requests and replies were not timed.

One wrong guess: the two new fields of a retry's row were first always written, and `StoredFormatTest` could no longer open its stored shard.
They are now an optional tail, whose absence means that the call may have taken effect.
