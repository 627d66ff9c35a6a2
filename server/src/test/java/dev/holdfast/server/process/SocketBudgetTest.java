package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A budget of 6,400 sockets, which may borrow 1,000. Calls leave 100, and watchers 200. */
class SocketBudgetTest {
  private int otherFiles = 200;
  private long nanos;
  private final SocketBudget budget =
      new SocketBudget(6400, new DescriptorLoan(1000, this::open, () -> nanos), null);

  @Test
  void callsBorrowWhatNothingElseHasOpenAndWatchersDoNot() {
    takeWhile(() -> budget.hasRoomForWatcher(0));
    assertThat(budget.taken()).isEqualTo(6200);

    takeWhile(budget::hasRoomForCall);
    assertThat(budget.taken()).isEqualTo(6400 + 800 - 100);
    assertThat(budget.take()).as("a new client needs no other closed").isNegative();

    while (budget.taken() > 6300) {
      budget.giveBack();
    }
    assertThat(budget.hasRoomForWatcher(0)).isFalse();
  }

  @Test
  void theLoanEndsAsTheStoreOpensMoreFiles() {
    takeWhile(budget::hasRoomForCall);

    otherFiles = 1500;
    nanos += Duration.ofSeconds(1).toNanos();

    assertThat(budget.hasRoomForCall()).isFalse();
    assertThat(budget.excess()).isEqualTo(700);
  }

  @Test
  void nothingIsLentWhereFilesCannotBeCounted() {
    assertThat(new DescriptorLoan(1000, () -> 0, () -> 0).applyAsInt(6400)).isZero();
  }

  private int open() {
    return budget.taken() + otherFiles;
  }

  private void takeWhile(BooleanSupplier hasRoom) {
    while (hasRoom.getAsBoolean()) {
      budget.take();
    }
  }
}
