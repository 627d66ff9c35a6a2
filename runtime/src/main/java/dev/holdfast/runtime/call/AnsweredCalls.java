package dev.holdfast.runtime.call;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Rows;
import dev.holdfast.runtime.turn.Turn;
import java.util.Arrays;
import java.util.Set;

/**
 * An object's notes of the calls whose answers came, and could not be handled just then, or could
 * not be asked for. Another jar comes only with another owner, and under that one too the object's
 * timers must wait. A note counts only while its call is open, and the next timer clears it away.
 * For the object's turns.
 */
public final class AnsweredCalls {
  private static final byte[] NOTHING = {};
  private static final int NOTES_PER_TURN_MAX = 1000;

  private AnsweredCalls() {}

  /** Returns whether a noted call is still open, at a destination that is not {@code retired}. */
  public static boolean isAnyOpen(Turn turn, Set<String> retired) {
    Key sign = Layout.Part.ANSWERED.of(turn.address());
    if (turn.state().get(sign) == null) {
      return false;
    }
    Rows first = turn.state().scan(sign.successor(), sign.end(), 1);
    if (clearUpToAnOpenOne(turn, sign, first, retired)) {
      return true;
    }
    Rows more = turn.state().scan(sign.successor(), sign.end(), NOTES_PER_TURN_MAX);
    if (clearUpToAnOpenOne(turn, sign, more, retired) || more.isFull()) {
      return true;
    }
    turn.state().write(sign, null);
    return false;
  }

  /** The sign spares all other objects' timers a scan. */
  static void note(Turn turn, Key call) {
    Key sign = Layout.Part.ANSWERED.of(turn.address());
    Key note = sign.raw(call.bytes());
    if (turn.state().get(note) == null) {
      turn.state().write(sign, NOTHING);
      turn.state().write(note, NOTHING);
    }
  }

  private static boolean clearUpToAnOpenOne(Turn turn, Key sign, Rows notes, Set<String> retired) {
    for (var note : notes.list()) {
      byte[] bytes = note.getKey().bytes();
      var call = new Key(Arrays.copyOfRange(bytes, sign.length(), bytes.length));
      if (turn.state().get(call) != null && !retired.contains(call.after(Layout.CALLS).text())) {
        return true;
      }
      turn.state().write(note.getKey(), null);
    }
    return false;
  }
}
