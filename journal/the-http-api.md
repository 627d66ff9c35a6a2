# An API for all of HTTP

## The problem

A checkout against a Stripe-like provider worked only through a proxy written in Node. A call could send no token and no form,
a webhook's signature could not be checked, and a request could not wait to answer "paid". A permanent 400 was sent 273 times
in 12 minutes, and HAProxy's default health check got 405. This entry designs all four parts together, so that they share their words.
Parts 3 and 4 are a design only: nothing of them is built.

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
charges = self.httpCalls("charged", "bank", Order.class, this::charged);

Call call = charges.start(CallRequest.post("/v1/charges").withForm("amount", "500").withDeadline(ofMinutes(1)), order);
void charged(Order order, CallResult result) {
  switch (result) {
    case CallResult.Answered answer -> ... answer.status(), answer.headers(), answer.body(Charge.class)
    case CallResult.Expired expired -> ... expired.mayHaveTakenEffect()
  }
}
self.cancel(call); // NO_EFFECT, MAY_HAVE_TAKEN_EFFECT or TOO_LATE

// 3. A reply that waits (not built).
PendingReply buyer = request.defer(ofSeconds(30), Reply.problem(408, "undecided", "Ask again.")); // a stored value, like Call
charges.start(charge, new Order(cents, buyer));
return buyer;
self.reply(order.buyer(), Reply.ok(paid)); // in a later turn; false if the deadline's reply came first

// 4. Two-way sockets (not built).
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
Replies still have no `Date`, and a request without `Host` is still served.
