package dev.holdfast.runtime.work.message;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.Map;

/**
 * Tells whether the turn that asked a question has survived. An accepted loss (D4) can undo that
 * turn while the answer is on its way. Handling the answer could then, say, refund a debit that has
 * been undone already.
 *
 * <p>For each timeline in which it has asked, an object keeps the number of its last question. A
 * loss takes only the latest turns of an object, so the questions up to that number are exactly
 * those that survived.
 *
 * @param since every ownership of the present timeline, and none of an earlier one, is above this
 */
public record AskedQuestions(long since) {
  /** Within the turn that asks. It reads nothing. */
  void add(Turn turn, ItemNumber question) {
    turn.state().write(Layout.ASKED.number(since), question.encode(new Encoder(20)).toBytes());
  }

  /** Within a turn of the asker. It reads the store only for a question of an earlier timeline. */
  boolean contains(Turn turn, ItemNumber question) {
    if (question.ownership() > since) {
      return true;
    }
    Key prefix = Layout.ASKED;
    return turn
        .state()
        .scan(prefix, prefix.number(question.ownership()), Integer.MAX_VALUE)
        .list()
        .stream()
        .map(Map.Entry::getValue)
        .anyMatch(last -> !question.isAfter(ItemNumber.decode(new Decoder(last))));
  }
}
