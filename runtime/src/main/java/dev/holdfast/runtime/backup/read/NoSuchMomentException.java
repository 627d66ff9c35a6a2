package dev.holdfast.runtime.backup.read;

import java.io.IOException;
import java.util.OptionalLong;

/** A continuous backup does not hold the moment that was asked for. */
public final class NoSuchMomentException extends IOException {
  private final long newestMillis;

  NoSuchMomentException(String why, long newestMillis) {
    super(why);
    this.newestMillis = newestMillis;
  }

  /** Returns the newest moment before it that can be restored, if there is one. */
  public OptionalLong newestMillis() {
    return newestMillis == ShardChain.NONE ? OptionalLong.empty() : OptionalLong.of(newestMillis);
  }
}
