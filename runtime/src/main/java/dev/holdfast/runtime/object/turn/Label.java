package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * Identifies an event among those of its object, in the same way on every owner.
 *
 * @param handler names the code that the event runs, such as {@code timer expiry}
 * @param name what an operator calls the event, such as {@code timer expiry/hold-7}
 * @param digest tells apart events of the same name, such as two requests with different bodies
 */
public record Label(String handler, String name, int digest) {
  /** The label of the runtime's own events, which run none of the application's code. */
  public static final Label NONE = new Label("", "", 0);

  /** Reads what {@link #write} wrote. */
  public static Label read(Decoder in) {
    return new Label(in.text(), in.text(), (int) in.number());
  }

  /** Writes the label, and returns {@code out}. */
  public Encoder write(Encoder out) {
    return out.text(handler).text(name).number(digest);
  }
}
