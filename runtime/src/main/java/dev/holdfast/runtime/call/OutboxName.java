package dev.holdfast.runtime.call;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;

/**
 * Names one of a shard's outboxes: {@code destination:type:handler} for one kind of call. The
 * destination alone names the outbox that all kinds without one of their own share.
 */
record OutboxName(String text) {
  static OutboxName ofRow(Key row) {
    return new OutboxName(row.after(Layout.CALLS).text());
  }

  String destination() {
    int colon = text.indexOf(':');
    return colon < 0 ? text : text.substring(0, colon);
  }

  Key prefix() {
    return Layout.CALLS.name(text);
  }
}
