package dev.holdfast.runtime.serving.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyUseTest {
  private static final String BODY = "a".repeat(70);

  /** It has the CRC32 and the CRC32C of {@link #BODY}. */
  private static final String TWIN =
      "caaaccacaaccacccaccaaacacccaacaaacaacaacccaccacaacccaccacacccacccaaaaa";

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "ann")
  void aBodyThatWasCraftedToHaveTheSameChecksumsIsAnotherRequest(String caller) {
    KeyUse first = KeyUse.read(stored(use(BODY, caller)));

    assertThat(checksums(TWIN)).isEqualTo(checksums(BODY));
    assertThat(use(TWIN, caller).mayHaveReplyOf(first)).isFalse();
    assertThat(use(BODY, caller).mayHaveReplyOf(first)).isTrue();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "ann")
  void aRowFromBeforeThereWereDigestsStillAnswersItsRepeat(String caller) throws Exception {
    var row = new Encoder().number(checksums(BODY));
    if (caller == null) {
      row.bytes(new byte[0]);
    } else {
      byte[] name = MessageDigest.getInstance("SHA-256").digest(caller.getBytes(UTF_8));
      row.bytes(Arrays.copyOf(name, 16)).number(checksums(BODY));
    }

    var in = new Decoder(row.toBytes());
    KeyUse old = KeyUse.read(in);

    in.expectEnd();
    assertThat(use(BODY, caller).mayHaveReplyOf(old)).isTrue();
    assertThat(use("other", caller).mayHaveReplyOf(old)).isFalse();
  }

  private static long checksums(String body) {
    byte[] request = ("POST /a\n" + body).getBytes(UTF_8);
    var high = new CRC32C();
    high.update(request);
    var low = new CRC32();
    low.update(request);
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  private static KeyUse use(String body, String caller) {
    var object = new ObjectAddress("thing", "a");
    return KeyUse.of(
        new ObjectRequest(
            object, "POST", "/a", body.getBytes(UTF_8), "k", true, caller, null, null));
  }

  private static Decoder stored(KeyUse use) {
    var out = new Encoder();
    use.write(out);
    return new Decoder(out.toBytes());
  }
}
