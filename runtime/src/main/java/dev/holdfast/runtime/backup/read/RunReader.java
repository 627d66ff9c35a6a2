package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Span;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Follows the files of one run in their order, and tells each shard's chain what they say. */
final class RunReader {
  private final String run;
  private final IntFunction<ShardChain> chains;
  private final Map<Integer, ShardChain.Stay> standing = new HashMap<>();
  private final LongSupplier frontier = this::frontierMillis;
  private long frontierMillis = ShardChain.NONE;
  private boolean knowsAllClaims;

  RunReader(String run, IntFunction<ShardChain> chains) {
    this.run = run;
    this.chains = chains;
  }

  /** A file that cannot be read may have released or moved any shard. */
  void skip() {
    standing.values().forEach(ShardChain.Stay::end);
    standing.clear();
    knowsAllClaims = false;
  }

  /** The run's last file may be given again, since an empty one is overwritten. */
  void add(LogFile file) {
    knowsAllClaims |= file.name().isRoll();
    file.header().released().forEach(this::end);
    for (LogFile.Block block : file.blocks()) {
      for (int index = 0; index < block.spans().size(); index++) {
        Span span = block.spans().get(index);
        chains.apply(span.shard()).add(new ShardChain.Piece(block, index));
        ShardChain.Stay before = standing.get(span.shard());
        if (before != null) {
          begin(before.claim, span.last());
        }
      }
    }
    for (Claim claim : file.header().claims()) {
      ShardChain.Stay before = standing.get(claim.shard());
      if (before == null || before.position != claim.position() || !before.claim.equals(claim)) {
        begin(claim, claim.position());
      }
    }
    frontierMillis = Math.max(frontierMillis, file.header().frontierMillis());
  }

  boolean knowsAllClaims() {
    return knowsAllClaims;
  }

  long frontierMillis() {
    return frontierMillis;
  }

  private void begin(Claim claim, long position) {
    end(claim.shard());
    var stay = new ShardChain.Stay(run, claim, position, frontier);
    standing.put(claim.shard(), stay);
    chains.apply(claim.shard()).add(stay);
  }

  private void end(int shard) {
    Optional.ofNullable(standing.remove(shard)).ifPresent(ShardChain.Stay::end);
  }
}
