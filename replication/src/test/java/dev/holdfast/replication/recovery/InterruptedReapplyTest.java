package dev.holdfast.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.ListShelf;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.log.ShardLog;
import dev.holdfast.replication.port.Store;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a follower has logged, and wherever its starts are cut short, it ends with that log. */
class InterruptedReapplyTest {
  private static final int LOGS = 2000;

  @Test
  void theStoreAndTheTailAddUpToTheLogAfterAnyCrashes() {
    for (int seed = 0; seed < LOGS; seed++) {
      var random = new Random(seed);
      var history = new History(random);
      var store = new ArrayList<>(history.log.subList(0, random.nextInt(history.committed + 1)));
      for (int crashes = random.nextInt(4); crashes >= 0; crashes--) {
        var applies = new ArrayList<Store.Apply>();
        FoundDisk reapplied = Reapply.into(applies::addAll, history.diskWith(store));
        var flushed = new ArrayList<>(store);
        int kept = random.nextInt(applies.size() + 1);
        applies.subList(0, kept).forEach(apply -> apply(apply, flushed));
        applies.forEach(apply -> apply(apply, store));

        Replay replay = Objects.requireNonNull(Replay.of(reapplied, (_, _, _) -> {}).get(0));
        ShardLog tail = replay.log;
        List<Entry> held = tail.slice(tail.base().position(), tail.end(), Long.MAX_VALUE);
        assertThat(replay.hasGap).as("a gap with seed %d", seed).isFalse();
        assertThat(names(Stream.concat(store.stream(), held.stream()).toList()))
            .as("the log of seed %d", seed)
            .isEqualTo(names(history.log));
        assertThat(store.size()).isGreaterThanOrEqualTo(history.committed);
        store.subList(flushed.size(), store.size()).clear();
      }
    }
  }

  private static void apply(Store.Apply apply, List<Entry> store) {
    apply.changes().forEach(changes -> store.add(new Entry(changes[0], changes)));
    assertThat(endOf(store)).isEqualTo(apply.through());
  }

  private static LogPoint endOf(List<Entry> log) {
    return log.isEmpty() ? LogPoint.ORIGIN : new LogPoint(log.getLast().epoch(), log.size());
  }

  private static List<String> names(List<Entry> log) {
    return log.stream().map(it -> new String(it.changes(), StandardCharsets.US_ASCII)).toList();
  }

  /** A follower whose owners' logs branch off each other, also below their barriers (D4). */
  private static final class History {
    final List<Entry> log = new ArrayList<>();
    int committed;
    private final Random random;
    private final List<List<Entry>> ownersLogs = new ArrayList<>();
    private final List<byte[]> records = new ArrayList<>();

    History(Random random) {
      this.random = random;
      follow(newOwner(List.of()));
      for (int steps = random.nextInt(30); steps > 0; steps--) {
        List<Entry> owner = ownersLogs.get(random.nextInt(ownersLogs.size()));
        switch (random.nextInt(4)) {
          case 0 -> follow(newOwner(owner.subList(0, random.nextInt(owner.size() + 1))));
          case 1 -> follow(owner);
          case 2 -> writeAfter(committed); // As a checkpoint does.
          default -> {
            committed = random.nextInt(committed, Math.min(committed + 3, log.size()) + 1);
            records.add(new LogRecord.Committed(0, endOf(log.subList(0, committed))).encode());
          }
        }
      }
    }

    FoundDisk diskWith(List<Entry> store) {
      var applied = new TreeMap<Integer, LogPoint>();
      applied.put(0, endOf(store));
      var shelf = new ListShelf(random.nextInt(1000));
      return new FoundDisk(new Store.Checkpoint(1, 0), applied, records, 0, false, shelf);
    }

    private List<Entry> newOwner(List<Entry> inherited) {
      byte epoch = (byte) (ownersLogs.size() + 1);
      var owner = new ArrayList<>(inherited);
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        owner.add(new Entry(epoch, new byte[] {epoch, (byte) count}));
      }
      ownersLogs.add(owner);
      return owner;
    }

    private void follow(List<Entry> owner) {
      int agreed = 0;
      while (agreed < Math.min(log.size(), owner.size())
          && log.get(agreed).epoch() == owner.get(agreed).epoch()) {
        agreed++;
      }
      if (agreed < committed || agreed == owner.size()) {
        return;
      }
      if (agreed < log.size()) {
        log.subList(agreed, log.size()).clear();
        records.add(new LogRecord.Truncated(0, agreed).encode());
      }
      log.addAll(owner.subList(agreed, random.nextInt(agreed, owner.size()) + 1));
      writeAfter(agreed);
    }

    private void writeAfter(int position) {
      for (int after = position; after < log.size(); ) {
        int through = random.nextInt(after, log.size()) + 1;
        records.add(new LogRecord.Appended(0, after, log.subList(after, through)).encode());
        after = through;
      }
    }
  }
}
