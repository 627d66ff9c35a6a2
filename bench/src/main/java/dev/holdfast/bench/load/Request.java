package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Plan;

/** What a buyer, or the back office, can ask. */
sealed interface Request {
  int show();

  /** The number of the object that answers, among those that its traffic speaks to. */
  default int object() {
    return Math.abs(show());
  }

  record Create(int show, int seats, int holdMillis) implements Request {}

  /** A hold that is double-clicked goes to two nodes at once, under one key. */
  record Hold(int show, long buyer, long seats, int account, boolean doubleClicked)
      implements Request {
    Hold(int show, long buyer, long seats) {
      this(show, buyer, seats, Accounts.NONE, false);
    }
  }

  record Release(int show, Grant grant) implements Request {}

  record ReadHold(int show, Grant grant) implements Request {}

  record ReadSeat(int show, int seat) implements Request {}

  record ReadCounts(int show, int seats) implements Request {}

  record ReadPage(int show, long after, int limit) implements Request {}

  record ReadAccount(int account) implements Request {
    @Override
    public int show() {
      return Plan.HOT_SHOW;
    }

    @Override
    public int object() {
      return account;
    }
  }

  /** A hold that was granted. */
  record Grant(String hold, long buyer, long seats, long heldAt) {}
}
