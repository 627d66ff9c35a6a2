package dev.holdfast.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.MarkFile.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.TreeMap;

/**
 * Logs and applies numbered entries as replication would. Each follows from its number alone, so
 * whatever a folder holds afterwards can be checked.
 */
final class Scribe {
  private static final int SHARD = 5;
  private static final int KEYS = 50;

  private final Run run;
  private long last;

  /** Replays what the run found, and checkpoints. */
  Scribe(Run run) {
    this.run = run;
    last = verify(run);
    for (byte[] entry : run.found.records()) {
      apply(ByteBuffer.wrap(entry).getLong());
    }
    run.checkpoint();
  }

  /** Writes until it is killed: DATA_FOLDER RUN_FOLDER RUN. */
  public static void main(String[] arguments) throws IOException {
    long number = Long.parseLong(arguments[2]);
    var run = new Run(Path.of(arguments[0]), number);
    var mark = MappedMarkFile.open(Path.of(arguments[1]), Run.CLUSTER, Run.DISK);
    var scribe = new Scribe(run);
    while (true) {
      long saved = scribe.write(1);
      mark.write(new Mark(number, run.log.end()));
      System.out.println("saved " + saved);
      if (saved % 200 == 0) {
        run.checkpoint();
      }
    }
  }

  /** Returns the number of the last entry. */
  long write(int entries) {
    for (int i = 0; i < entries; i++) {
      run.write(entry(last + 1));
      apply(last + 1);
    }
    return last;
  }

  /** Checks that the store and the log hold only what was written, and returns the last entry. */
  static long verify(Run run) {
    long applied = run.found.applied().getOrDefault(SHARD, LogPoint.ORIGIN).position();
    var expected = new TreeMap<Byte, ByteBuffer>();
    for (long number = Math.max(1, applied - KEYS + 1); number <= applied; number++) {
      expected.put(key(number)[0], ByteBuffer.wrap(entry(number)));
    }
    var stored = new TreeMap<Byte, ByteBuffer>();
    run.folder
        .store()
        .scan(
            SHARD,
            new byte[0],
            new byte[] {KEYS},
            (key, value) -> stored.put(key[0], ByteBuffer.wrap(value)) == null);
    assertThat(stored).isEqualTo(expected);

    long number = applied;
    for (byte[] record : run.found.records()) {
      assertThat(record).isEqualTo(entry(++number));
    }
    return number;
  }

  private void apply(long number) {
    run.apply(SHARD, new Changes().put(key(number), entry(number)), number);
    last = number;
  }

  private static byte[] key(long number) {
    return new byte[] {(byte) (number % KEYS)};
  }

  private static byte[] entry(long number) {
    int length = Long.BYTES + new Random(number * 7919).nextInt(40_000);
    return ByteBuffer.wrap(Damage.noise(number, length)).putLong(number).array();
  }
}
