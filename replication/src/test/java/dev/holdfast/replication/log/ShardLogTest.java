package dev.holdfast.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardLogTest {
  @Test
  void shelvedEntriesAreReadBackAsTheyStandAfterATruncation() {
    var shelf = new ListShelf(0);
    var log = new ShardLog(LogPoint.ORIGIN);
    IntStream.of(1, 2, 3).forEach(it -> log.append(new Entry(1, new byte[] {(byte) it})));
    log.shelve(shelf);
    log.truncateAfter(2);
    IntStream.of(4, 5).forEach(it -> log.append(new Entry(2, new byte[] {(byte) it})));
    log.shelve(shelf);
    log.truncateAfter(3);
    log.append(new Entry(3, new byte[] {6}));

    assertThat(log.slice(0, 4, Long.MAX_VALUE))
        .extracting(entry -> entry.epoch() + ":" + entry.changes()[0])
        .containsExactly("1:1", "1:2", "2:4", "3:6");
    assertThat(log.pointAt(3)).isEqualTo(new LogPoint(2, 3));
  }

  @Test
  void logsAgreeUpToTheEndOfTheShorterInTheirLastCommonEpoch() {
    ShardLog owner = log(1, 1, 2, 2, 4);

    assertThat(owner.agreesThrough(log(1, 1, 2, 2, 2, 2).history())).isEqualTo(4);
    assertThat(owner.agreesThrough(log(1, 1, 2).history())).isEqualTo(3);
    assertThat(owner.agreesThrough(log(1, 1, 1, 3, 3).history())).isEqualTo(2);
    assertThat(owner.agreesThrough(log(3).history())).isZero();
    assertThat(owner.agreesThrough(log().history())).isZero();
  }

  @Test
  void aLogThatPartsBeforeTheBaseAgreesOnNothingThatIsLeft() {
    ShardLog owner = log(1, 1, 2, 2, 4);
    owner.dropThrough(4);

    assertThat(owner.agreesThrough(log(1, 1, 2).history())).isLessThan(4);
    assertThat(owner.agreesThrough(log(1, 1, 1, 1, 1).history())).isLessThan(4);
    assertThat(owner.agreesThrough(log(1, 1, 2, 2, 3).history())).isEqualTo(4);
  }

  @Test
  void behavesLikeAListThroughGrowingCuttingAndDropping() {
    var random = new Random(1);
    var log = new ShardLog(LogPoint.ORIGIN);
    var model = new ArrayList<Entry>();
    for (int step = 0; step < 20_000; step++) {
      int base = (int) log.base().position();
      int somewhere = random.nextInt(base, model.size() + 1);
      switch (random.nextInt(step % 4_000 < 2_000 ? 2_000 : 10)) {
        case 0 -> log.dropThrough(somewhere);
        case 1 -> {
          log.truncateAfter(somewhere);
          model.subList(somewhere, model.size()).clear();
        }
        default -> {
          model.add(new Entry(1, new byte[random.nextInt(9)]));
          log.append(model.getLast());
          List<Entry> tail = model.subList(somewhere, model.size());
          assertThat(log.slice(somewhere, log.end(), Long.MAX_VALUE)).isEqualTo(tail);
          assertThat(log.weight(somewhere, log.end()))
              .isEqualTo(tail.stream().mapToLong(Entry::weight).sum());
        }
      }
    }
  }

  @Test
  void evictionChangesNothingThatALogSaysOfItsPoints() {
    var random = new Random(1);
    var whole = new ShardLog(LogPoint.ORIGIN);
    var log = new ShardLog(LogPoint.ORIGIN);
    for (int step = 0, epoch = 1; step < 20_000; step++) {
      long somewhere = random.nextLong(log.base().position(), log.end() + 1);
      switch (random.nextInt(40)) {
        case 0 -> List.of(whole, log).forEach(each -> each.dropThrough(somewhere));
        case 1, 2, 3, 4 -> log.evictThrough(somewhere);
        case 5, 6, 7 -> epoch++;
        default -> {
          whole.append(new Entry(epoch, new byte[0]));
          log.append(new Entry(epoch, new byte[0]));
          assertThat(log.pointAt(somewhere)).isEqualTo(whole.pointAt(somewhere));
        }
      }
      assertThat(log.history()).isEqualTo(whole.history());
      assertThat(log.weight(0, log.end())).isEqualTo(whole.weight(log.evicted(), whole.end()));
    }
  }

  @Test
  void refusesAnEntryFromAnEarlierEpoch() {
    assertThatThrownBy(() -> log(2, 1)).isInstanceOf(Invariant.Violation.class);
  }

  private static ShardLog log(long... epochs) {
    var log = new ShardLog(LogPoint.ORIGIN);
    for (long epoch : epochs) {
      log.append(new Entry(epoch, new byte[0]));
    }
    return log;
  }
}
