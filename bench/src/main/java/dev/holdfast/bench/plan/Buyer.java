package dev.holdfast.bench.plan;

import org.jspecify.annotations.Nullable;

/**
 * A buyer's id, as a number and as the name on the wire. It says when the buyer's request was due
 * and what the provider will say to the card, so whoever meets the name in a charge or a listing
 * can time it and check it without asking the process that sent it.
 */
public final class Buyer {
  /** Stands for a name that this tool did not make. */
  public static final long STRANGER = -1;

  private static final long DECLINED = 1;
  private static final long PRELOADED = 2;
  private static final long ABANDONS = 4;
  private static final int NAME_LENGTH_MAX = 128;

  private Buyer() {}

  /** A lane never has two requests due in the same microsecond, so the id is unique. */
  public static long of(long dueMicros, int lane, boolean declined) {
    return dueMicros << 16 | (long) lane << 3 | (declined ? DECLINED : 0);
  }

  /** A buyer who never confirms the payment, so that the provider answers only after the expiry. */
  public static long abandoning(long dueMicros, int lane) {
    return of(dueMicros, lane, false) | ABANDONS;
  }

  /** A buyer from before the run, whose name is long and random so as to fill a show. */
  public static long preloaded(int serial) {
    return (long) serial << 16 | PRELOADED;
  }

  public static long dueMicros(long buyer) {
    return buyer >> 16;
  }

  public static boolean isDeclined(long buyer) {
    return (buyer & DECLINED) != 0;
  }

  public static boolean abandons(long buyer) {
    return (buyer & ABANDONS) != 0;
  }

  public static boolean isPreloaded(long buyer) {
    return (buyer & PRELOADED) != 0;
  }

  public static StringBuilder appendName(StringBuilder text, int show, long buyer) {
    int start = text.length();
    text.append('b').append(buyer);
    if (isPreloaded(buyer)) {
      text.append('-');
      for (long noise = buyer << 24 | show; text.length() - start < NAME_LENGTH_MAX; ) {
        noise = Hashes.mix(noise + 1);
        text.append(Character.forDigit((int) ((noise >>> 1) % 36), 36));
      }
    }
    return text;
  }

  public static long parse(int show, @Nullable String name) {
    if (name == null || !name.startsWith("b")) return STRANGER;
    int dash = name.indexOf('-');
    try {
      long buyer = Long.parseLong(name, 1, dash < 0 ? name.length() : dash, 10);
      return name.contentEquals(appendName(new StringBuilder(), show, buyer)) ? buyer : STRANGER;
    } catch (NumberFormatException e) {
      return STRANGER;
    }
  }
}
