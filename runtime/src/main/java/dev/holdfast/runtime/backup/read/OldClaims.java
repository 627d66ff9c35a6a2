package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.read.ShardChain.Piece;
import dev.holdfast.runtime.backup.read.ShardChain.Stay;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * In format 11 and before, a deposed owner could vouch for its successor's time, and that
 * successor's notice could be lost. This ends such claims.
 */
final class OldClaims {
  private static final int LAST_FORMAT = 11;

  /** An owner noticed well within so long that it was cut off, unless it was paused meanwhile. */
  private static final long UNAWARE_MILLIS_MAX = 10_000;

  private final Archive archive;
  private final Map<String, NavigableSet<Long>> frontiersByRun = new HashMap<>();

  OldClaims(Archive archive) {
    this.archive = archive;
  }

  void add(LogFile file) {
    if (file.header().format() <= LAST_FORMAT
        && !file.name().run().endsWith(LogName.CONFIRMED + archive.marker().suffix())) {
      frontiersByRun
          .computeIfAbsent(file.name().run(), _ -> new TreeSet<>())
          .add(file.header().frontierMillis());
    }
  }

  /** The last owner's last word stands only until a successor's files have been read. */
  long provenThrough(ShardChain chain) {
    long epoch = chain.stays.stream().mapToLong(it -> it.claim.epoch()).max().orElse(0);
    return chain.stays.stream()
        .mapToLong(it ->
            Math.min(
                chain.validThrough(it),
                it.claim.epoch() < epoch ? Long.MAX_VALUE : surelyOwnedThrough(it)))
        .max()
        .orElse(ShardChain.NONE);
  }

  /** A claim ends where the log went on, or if a gap hides that, where it was last beyond doubt. */
  void endOvertaken(int shard, ShardChain chain, Consumer<DamagedFileException> onDamage)
      throws IOException {
    for (Stay stay : chain.unendedStays()) {
      long epoch = stay.claim.epoch();
      OptionalLong since = OptionalLong.empty();
      try {
        since = nextStampOf(stay, chain);
      } catch (DamagedFileException damage) {
        onDamage.accept(damage);
      }
      long sureMillis = surelyOwnedThrough(stay);
      if (since.isPresent()) {
        chain.add(new Notice(shard, epoch + 1, since.getAsLong()));
      } else if (sureMillis < stay.frontierMillis() && chain.isOvertaken(stay)) {
        long beganMillis = chain.sinceByEpoch.getOrDefault(epoch, 0L);
        chain.add(new Notice(shard, epoch + 1, Math.max(sureMillis + 1, beganMillis)));
      }
    }
  }

  private long surelyOwnedThrough(Stay stay) {
    NavigableSet<Long> frontiers = frontiersByRun.get(stay.run);
    long millis = stay.frontierMillis();
    return frontiers == null || !frontiers.contains(millis)
        ? millis
        : Objects.requireNonNullElse(frontiers.floor(millis - UNAWARE_MILLIS_MAX), ShardChain.NONE);
  }

  private OptionalLong nextStampOf(Stay stay, ShardChain chain) throws IOException {
    List<Piece> pieces = chain.piecesAfter(stay.claim.timeline(), stay.position, stay.position + 1);
    if (pieces.isEmpty()) {
      return OptionalLong.empty();
    }
    Piece next = pieces.getFirst();
    LogFile.Block block = next.block();
    return block
        .open(block.fetch(archive.bucket()), archive.compression())
        .get(next.index())
        .stream()
        .skip(Math.max(0, stay.position + 1 - next.span().first()))
        .mapToLong(entry -> Stamps.millisOf(entry, 0))
        .filter(millis -> millis > 0)
        .findFirst();
  }
}
