package dev.holdfast.bench.load;

/** What a buyer can ask. */
sealed interface Request {
  int show();

  record Create(int show, int seats, int holdMillis) implements Request {}

  record Hold(int show, long buyer, long seats) implements Request {}

  record Release(int show, Grant grant) implements Request {}

  record ReadHold(int show, Grant grant) implements Request {}

  record ReadSeat(int show, int seat) implements Request {}

  record ReadCounts(int show, int seats) implements Request {}

  /** A hold that was granted. */
  record Grant(String hold, long buyer, long seats, long heldAt) {}
}
