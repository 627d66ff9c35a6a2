package dev.holdfast.runtime.message;

import dev.holdfast.runtime.index.Sieve;
import dev.holdfast.runtime.state.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Leaves out of a page the messages of the pairs that were overflowing when it was asked for. */
final class PairSieve implements Sieve {
  private final Set<Pair> overflowing;
  private final Function<Pair, Conversation> conversations;
  private final Map<Pair, Span> leftOut = new LinkedHashMap<>();

  private record Span(Key first, Key last) {}

  PairSieve(Set<Pair> overflowing, Function<Pair, Conversation> conversations) {
    this.overflowing = overflowing;
    this.conversations = conversations;
  }

  @Override
  public boolean keeps(Key key, byte[] envelope) {
    Pair pair = Pair.of(envelope);
    if (!overflowing.contains(pair)) {
      return true;
    }
    leftOut.merge(pair, new Span(key, key), (earlier, _) -> new Span(earlier.first, key));
    return false;
  }

  /** A pair may have caught up meanwhile, and even have a new conversation. */
  @Override
  public void onPassed() {
    leftOut.forEach((pair, span) -> conversations.apply(pair).leaveOnDisk(span.first, span.last));
  }
}
