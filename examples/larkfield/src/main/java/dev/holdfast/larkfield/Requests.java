package dev.holdfast.larkfield;

import java.math.BigInteger;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What clients send. A body whose constructor throws is answered with 400 and the message. */
final class Requests {
  static final String ID_RULE = "is 1 to 128 letters, digits, dots, dashes or underscores.";

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,128}");

  private Requests() {}

  record NewShow(int seats, @Nullable Long holdMillis) {
    NewShow {
      require(seats >= 1 && seats <= 4_000_000, "A show has 1 to 4,000,000 seats.");
      require(
          holdMillis == null || (holdMillis >= 100 && holdMillis <= 86_400_000),
          "holdMillis is 100 to 86,400,000.");
    }

    Show.Settings settings() {
      long millis = Objects.requireNonNullElse(holdMillis, 120_000L);
      return new Show.Settings(seats, Duration.ofMillis(millis));
    }
  }

  record NewHold(String buyer, int[] seats, @Nullable String account) {
    NewHold {
      require(buyer != null && isId(buyer), "A buyer " + ID_RULE);
      require(account == null || isId(account), "An account " + ID_RULE);
      require(
          seats != null && seats.length >= 1 && seats.length <= 16 && areDistinct(seats),
          "A hold is of 1 to 16 different seats.");
    }
  }

  static boolean isId(String text) {
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next > 'z'
          || !(Character.isLetterOrDigit(next) || next == '.' || next == '_' || next == '-')) {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 128 && !text.equals(".") && !text.equals("..");
  }

  /** Reads a seat from a path. A number too long for an int is -1, since no show has either. */
  static Optional<Integer> seat(String text) {
    if (!NUMBER.matcher(text).matches()) {
      return Optional.empty();
    }
    var number = new BigInteger(text);
    return Optional.of(number.bitLength() < Integer.SIZE ? number.intValue() : -1);
  }

  private static boolean areDistinct(int[] seats) {
    for (int i = 1; i < seats.length; i++) {
      for (int j = 0; j < i; j++) {
        if (seats[i] == seats[j]) {
          return false;
        }
      }
    }
    return true;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
