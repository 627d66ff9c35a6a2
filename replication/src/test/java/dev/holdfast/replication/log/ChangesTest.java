package dev.holdfast.replication.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.replication.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangesTest {
  @Test
  void aLabelGoesAfterTheFirstByteOfEachKey() {
    var changes =
        new Changes()
            .section(bytes("<a>"))
            .put(bytes("8x"), bytes("1"))
            .delete(bytes("9"))
            .deleteRange(bytes("8m"), bytes("8n"))
            .section(bytes(""))
            .put(bytes("whole"), bytes("2"));

    assertThat(read(changes.toBytes()))
        .containsExactly("8<a>x=1", "-9<a>", "-8<a>m..8<a>n", "whole=2");
    assertThat(text(Changes.qualify(bytes("<a>"), bytes("8x")))).isEqualTo("8<a>x");
  }

  @Test
  void aLabelDoesNotReachIntoTheListThatIsJoinedAfterIt() {
    byte[] first = new Changes().section(bytes("<a>")).delete(bytes("8x")).toBytes();
    byte[] unlabelled = new Changes().delete(bytes("0y")).toBytes();
    byte[] second = new Changes().section(bytes("<b>")).delete(bytes("8x")).toBytes();

    assertThat(read(Changes.join(List.of(first, new byte[0], unlabelled, second))))
        .containsExactly("-8<a>x", "-0y", "-8<b>x");
  }

  @Test
  void anEntryOfAnEarlierReleaseHasWholeKeys() {
    byte[] logged = {0, 1, 'k', 1, 'v', 1, 1, 'd', 2, 1, 'a', 1, 'b'};

    assertThat(read(logged)).containsExactly("k=v", "-d", "-a..b");
  }

  @Test
  void keysAndValuesMayLieWithinLargerArrays() {
    byte[] packed = bytes("..keyvalue..");
    var changes = new Changes().put(packed, 2, 3, packed, 5, 5).delete(packed, 2, 3);

    assertThat(read(changes.toBytes())).containsExactly("key=value", "-key");
  }

  @Test
  void changesThatAreKeptBecomeAValueAndStillApply() {
    byte[] rest = new Changes().put(bytes("k"), bytes("v")).toBytes();
    byte[] changes = new Changes().delete(bytes("d")).keeping(bytes("copy"), rest);

    assertThat(read(changes)).containsExactly("-d", "copy=" + text(rest), "k=v");
    assertThat(changes.length).isLessThan(rest.length + 10);
  }

  @Test
  void anEmptyKeyUnderALabelIsMalformed() {
    byte[] changes = new Changes().section(bytes("<a>")).delete(bytes("")).toBytes();

    assertThatThrownBy(() -> read(changes)).isInstanceOf(MalformedException.class);
  }

  private static List<String> read(byte[] changes) {
    var seen = new ArrayList<String>();
    Changes.read(
        changes,
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            seen.add(text(key) + "=" + text(value));
          }

          @Override
          public void delete(byte[] key) {
            seen.add("-" + text(key));
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            seen.add("-" + text(from) + ".." + text(to));
          }
        });
    return seen;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(US_ASCII);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, US_ASCII);
  }
}
