package dev.holdfast.server.link;

import java.time.Duration;

/**
 * How patient links are. Time is counted in ticks, so that a node which was itself paused does not
 * wake up and blame its peers for the silence.
 *
 * @param tick how often connections are inspected; one that has sent nothing for three ticks pings
 * @param silentTicks a connection that has heard nothing for this long, or is still without its
 *     handshake, is dropped
 * @param unusedTicks a connection that has carried no frame for this long is closed
 */
public record LinkTimings(Duration tick, int silentTicks, int unusedTicks) {
  public static final LinkTimings DEFAULTS = new LinkTimings(Duration.ofMillis(250), 8, 240);
}
