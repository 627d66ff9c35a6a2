package dev.holdfast.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Checks a header of the form {@code t=SECONDS,v1=HMAC}, which may list several signatures. */
final class Signatures {
  private static final String ALGORITHM = "HmacSHA256";
  private static final Pattern TIME = Pattern.compile("(?:^|,)t=([0-9]{1,12})(?:,|$)");

  /** Or whoever has seen one event could send it again for ever. */
  private static final long AGE_SECONDS_MAX = 300;

  private Signatures() {}

  static boolean isValid(String header, byte[] body, Path secret, Instant now) {
    Matcher time = TIME.matcher(header);
    if (!time.find() || now.getEpochSecond() - Long.parseLong(time.group(1)) > AGE_SECONDS_MAX) {
      return false;
    }
    byte[] expected = ("v1=" + sign(time.group(1), body, secret)).getBytes(UTF_8);
    return Stream.of(header.split(",", -1))
        .anyMatch(given -> MessageDigest.isEqual(expected, given.getBytes(UTF_8)));
  }

  static String sign(String seconds, byte[] body, Path secret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(Files.readString(secret).strip().getBytes(UTF_8), ALGORITHM));
      mac.update((seconds + ".").getBytes(UTF_8));
      return HexFormat.of().formatHex(mac.doFinal(body));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot use the webhook's secret", e);
    }
  }
}
