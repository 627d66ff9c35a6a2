package dev.holdfast.simulator.world;

/**
 * What the network does to frames on links that are not cut. Each is a chance for each frame.
 *
 * @param congestion that it is slow, and holds up those behind it
 * @param straggling that it is slow, and others pass it
 * @param reset that its connection closes
 */
public record Weather(
    double loss, double duplication, double congestion, double straggling, double reset) {
  public static final Weather FAIR = new Weather(0, 0, 0, 0, 0);
}
