package dev.holdfast.bench.wire;

import org.jspecify.annotations.Nullable;

/** The states of a hold. */
public enum HoldState {
  HELD,
  PAID,
  DECLINED,
  EXPIRED,
  RELEASED;

  public static @Nullable HoldState parse(@Nullable String name) {
    return switch (name) {
      case "held" -> HELD;
      case "paid" -> PAID;
      case "declined" -> DECLINED;
      case "expired" -> EXPIRED;
      case "released" -> RELEASED;
      case null, default -> null;
    };
  }

  public boolean hasEnded() {
    return this != HELD && this != PAID;
  }
}
