package dev.holdfast.replication.health;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Collection;

/** A node's delay for each {@link Resource}. Zero means that it has not been measured. */
public record Delays(long networkMicros, long diskMicros, long cpuMicros) {
  public static final Delays UNKNOWN = new Delays(0, 0, 0);

  public static Delays read(Decoder in) {
    return new Delays(in.number(), in.number(), in.number());
  }

  public void write(Encoder out) {
    out.number(networkMicros).number(diskMicros).number(cpuMicros);
  }

  /** Takes those that have not been measured from {@code fallback}. */
  Delays orElse(Delays fallback) {
    return new Delays(
        networkMicros > 0 ? networkMicros : fallback.networkMicros,
        diskMicros > 0 ? diskMicros : fallback.diskMicros,
        cpuMicros > 0 ? cpuMicros : fallback.cpuMicros);
  }

  /** Returns the delay of the given rank for each resource, where the longest has rank 1. */
  static Delays ranked(Collection<Delays> all, int rank) {
    return new Delays(
        ranked(all, rank, Resource.NETWORK),
        ranked(all, rank, Resource.DISK),
        ranked(all, rank, Resource.CPU));
  }

  long micros(Resource resource) {
    return switch (resource) {
      case NETWORK -> networkMicros;
      case DISK -> diskMicros;
      case CPU -> cpuMicros;
    };
  }

  private static long ranked(Collection<Delays> all, int rank, Resource resource) {
    long[] micros = all.stream().mapToLong(it -> it.micros(resource)).sorted().toArray();
    return micros.length < rank ? 0 : micros[micros.length - rank];
  }
}
