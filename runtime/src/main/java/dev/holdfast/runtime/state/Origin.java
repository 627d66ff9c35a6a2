package dev.holdfast.runtime.state;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The restore that a shard came from, as its head records it.
 *
 * @param backup the backup's id, or empty for a shard that began empty
 * @param cluster the id of the cluster that it was restored into, or empty likewise
 * @param epochs how many the shard had been through in earlier clusters
 * @param emptiedIn the epoch in which it reopened without the backup's data after an accepted loss,
 *     or 0
 */
public record Origin(String backup, String cluster, long epochs, long emptiedIn) {
  private static final Origin NONE = new Origin("", "", 0, 0);

  /** Reads a shard's origin. */
  public static Origin of(Head head) {
    return head.record(Layout.ORIGIN).map(Origin::read).orElse(NONE);
  }

  /** Reads it from the puts with which a copy of the shard begins. */
  public static Origin among(byte[] puts) {
    var first = new ChangeReader(puts);
    if (!first.next() || !Layout.ORIGIN.equals(new Key(first.key()))) {
      return NONE;
    }
    var in = new Decoder(puts);
    in.skip(first.valueStart());
    return read(in);
  }

  /** Reads what {@link #write} wrote. */
  public static Origin read(Decoder in) {
    return new Origin(in.text(), in.text(), in.number(), in.number());
  }

  /** Writes what {@link #read} reads, and returns {@code out}. */
  public Encoder write(Encoder out) {
    return out.text(backup).text(cluster).number(epochs).number(emptiedIn);
  }

  /**
   * Numbers an ownership among all that the shard's data has had. A new cluster's epochs begin at 1
   * again. Under those alone, new rows would overwrite the restored ones, and new messages would be
   * taken for repeats.
   */
  public long ordinalOf(Ownership ownership) {
    return epochs + ownership.epoch();
  }

  /**
   * Names the shard's history since it may last have gone back in time, given the epoch of its last
   * accepted loss or rebuild, or 0. The cluster's id tells two restores of one backup apart, and
   * the generation's token two rebuilds from the same disks.
   */
  public String timeline(long sinceEpoch, Generation generation) {
    String since = sinceEpoch == 0 ? "" : Long.toString(sinceEpoch);
    String rebuild =
        generation.equals(Generation.FIRST)
            ? ""
            : Integer.toUnsignedString(Long.hashCode(generation.token()), Character.MAX_RADIX);
    return Stream.of(cluster, since, rebuild)
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("."));
  }

  /** Returns the log entry that records this origin, and forgets the last cluster's uploads. */
  public byte[] toEntry() {
    return putInto(new Changes().deleteRange(Layout.BACKUP.bytes(), Layout.BACKUP.end().bytes()))
        .toBytes();
  }

  /** Returns the log entry that deletes all of a shard's keys, and records that it was emptied. */
  public byte[] toEmptyingEntry(long epoch) {
    return new Origin(backup, cluster, epochs, epoch).putInto(deletingAll()).toBytes();
  }

  /** Begins a log entry that deletes all of a shard's keys. */
  public static Changes deletingAll() {
    return new Changes().deleteRange(Layout.HEAD.bytes(), Layout.END.bytes());
  }

  private Changes putInto(Changes entry) {
    return entry.put(Layout.ORIGIN.bytes(), write(new Encoder()).toBytes());
  }
}
