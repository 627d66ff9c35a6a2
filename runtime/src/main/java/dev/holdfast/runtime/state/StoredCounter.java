package dev.holdfast.runtime.state;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Counter;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.replication.wire.Decoder;

/** A counter, which is a cell of a long, and is {@code start} while that is empty. */
public record StoredCounter(Cell<Long> cell, long start) implements Counter {
  /** Reads a counter's row without its declaration. */
  public static long valueOf(byte[] row) {
    var in = new Decoder(row);
    return Codec.of(Long.class).decode(Schema.BUILT_IN.get(in.count()), in);
  }

  @Override
  public long get() {
    return cell.get().orElse(start);
  }

  @Override
  public long add(long amount) {
    long sum = Math.addExact(get(), amount);
    cell.set(sum);
    return sum;
  }
}
