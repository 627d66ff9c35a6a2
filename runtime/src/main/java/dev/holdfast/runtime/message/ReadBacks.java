package dev.holdfast.runtime.message;

import dev.holdfast.runtime.index.Overflow;
import dev.holdfast.runtime.index.PagedIndex;
import dev.holdfast.runtime.index.ReadBack;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads messages back for the conversations that overflow. Only a few reads are under way at once,
 * and all that have waited share the next. So the more there are, the less each costs.
 */
final class ReadBacks {
  private static final int UNDER_WAY_MAX = 4;

  private final PagedIndex<Outgoing> index;
  private final Consumer<Conversation> onRead;
  private final Set<Conversation> waiting = new LinkedHashSet<>();
  private int underWay;

  ReadBacks(PagedIndex<Outgoing> index, Consumer<Conversation> onRead) {
    this.index = index;
    this.onRead = onRead;
  }

  void ask(Conversation conversation) {
    waiting.add(conversation);
  }

  void flush() {
    if (waiting.isEmpty() || underWay == UNDER_WAY_MAX) {
      return;
    }
    List<Conversation> readers = waiting.stream().filter(Conversation::mayReadBack).toList();
    waiting.clear();
    var overflows = new HashMap<Pair, Overflow>();
    var read = new ReadBack((_, envelope) -> overflows.get(Pair.of(envelope)));
    for (Conversation reader : readers) {
      overflows.put(reader.pair(), reader.overflow());
      read.add(reader.overflow(), reader.readBackBytes());
    }
    if (!read.isEmpty()) {
      underWay++;
      index.readBack(
          read,
          () -> {
            underWay--;
            readers.forEach(onRead);
          });
    }
  }
}
