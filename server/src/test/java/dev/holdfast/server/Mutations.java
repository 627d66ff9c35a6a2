package dev.holdfast.server;

import java.io.ByteArrayOutputStream;
import java.util.Random;

/** Seeded damage for fuzzing decoders. */
public final class Mutations {
  private static final byte[] AWKWARD = {0, 1, -1, 0x7F, -128, '\r', '\n', ' ', ':', '%', '9', '-'};

  private Mutations() {}

  /** Returns a copy with one to four bytes changed, or stretches cut, repeated or inserted. */
  public static byte[] of(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int left = 1 + random.nextInt(4); left > 0 && bytes.length > 0; left--) {
      int at = random.nextInt(bytes.length);
      int span = 1 + random.nextInt(Math.min(16, bytes.length - at));
      switch (random.nextInt(5)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = AWKWARD[random.nextInt(AWKWARD.length)];
        case 2 -> bytes = splice(bytes, at, new byte[0], at + span);
        case 3 -> bytes = splice(bytes, at + span, new byte[0], at);
        default -> {
          byte[] noise = new byte[span];
          random.nextBytes(noise);
          bytes = splice(bytes, at, noise, at);
        }
      }
    }
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int headEnd, byte[] middle, int tailStart) {
    var out = new ByteArrayOutputStream();
    out.write(bytes, 0, headEnd);
    out.writeBytes(middle);
    out.write(bytes, tailStart, bytes.length - tailStart);
    return out.toByteArray();
  }
}
