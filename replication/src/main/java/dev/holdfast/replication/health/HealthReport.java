package dev.holdfast.replication.health;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;

/**
 * The part of a heartbeat that lets two nodes compare their speed.
 *
 * @param sentAtMicros by the sender's clock
 * @param echoMicros by the receiver's clock, or 0; see {@link RoundTrip}
 */
public record HealthReport(long sentAtMicros, long echoMicros, Sample recent) {
  public static HealthReport read(Decoder in) {
    return new HealthReport(in.number(), in.number(), Sample.read(in));
  }

  public void write(Encoder out) {
    recent.write(out.number(sentAtMicros).number(echoMicros));
  }
}
