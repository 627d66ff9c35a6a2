# Half a surrogate pair sent a call to another path

**Fixed.** It is percent-encoded as the three bytes of its number, in a path and in a header.

**How it showed.** A call to `/cards/`, half a pair, `/refund` was sent as `/cards/?/refund`: to the path `/cards/`, with the rest as a query. An innocent `substring` makes such text.

**Found by** [the work on batches](../the-work-on-batches.md).

**Cause.** The JDK's UTF-8 writes a question mark for it, which `Endpoint` then took for the author's own.

**Test.** `CallEndpointTest`.

**Cost.** A service that decodes strictly answers 400, and the call is tried again like any that fails.
