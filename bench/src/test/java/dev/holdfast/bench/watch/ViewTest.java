package dev.holdfast.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.bench.wire.SeatMap;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewTest {
  private final SeatMap map = new SeatMap(6);
  private final View view = new View(map);

  @Test
  void allThreeKindsOfMessageAreDecoded() {
    apply("00" + "05" + "05" + "0a");
    assertThat(states()).containsExactly(0, 1, 0, 0, 2, 0);
    apply("02" + "04" + "8001" + "04" + "01");
    assertThat(states()).containsExactly(0, 0, 1, 0, 2, 0);
    assertThat(view.version()).isEqualTo(128);
    apply("01" + "8101" + "42" + "08");
    assertThat(states()).containsExactly(2, 0, 0, 1, 0, 2);
    apply("00" + "8101");
    assertThat(map.digest()).isZero();
  }

  @Test
  void eachConnectionBeginsWithAWholeMap() {
    apply("0005");
    view.reconnected();
    assertThatThrownBy(() -> apply("020506")).hasMessageContaining("not a whole map");
  }

  @Test
  void theVersionNeverGoesBackEvenOnANewConnection() {
    apply("0005");
    assertThatThrownBy(() -> apply("020304")).hasMessageContaining("went back");
    view.reconnected();
    assertThatThrownBy(() -> apply("0004")).hasMessageContaining("went back");
  }

  @Test
  void changesLeaveNoGap() {
    apply("0005");
    assertThatThrownBy(() -> apply("020607")).hasMessageContaining("changes from 6");
  }

  @Test
  void malformedMessagesAreWrong() {
    for (var message : List.of("", "0301", "0080", "000119", "000103", "010100", "01010010")) {
      assertThatThrownBy(() -> apply(message), message).isInstanceOf(FeedException.class);
    }
  }

  @Test
  void framesAreReadWhereverTheyAreCut() {
    var stream =
        HexFormat.of()
            .parseHex("0202aabb" + "890107" + "807e012c" + "cc".repeat(300) + "8200" + "8800");
    for (int cut = 0; cut < stream.length; cut++) {
      var heard = new Heard(new ArrayList<>());
      var reader = new FrameReader(heard, 3);
      reader.read(Unpooled.wrappedBuffer(stream, 0, cut));
      reader.read(Unpooled.wrappedBuffer(stream, cut, stream.length - cut));
      assertThat(heard.log()).containsExactly("ping 07", "message aabbcc", "message ", "closed");
    }
  }

  @Test
  void aTextFrameIsWrong() {
    var reader = new FrameReader(new Heard(new ArrayList<>()), 3);
    assertThatThrownBy(() -> reader.read(Unpooled.wrappedBuffer(new byte[] {(byte) 0x81, 0})))
        .isInstanceOf(FeedException.class);
  }

  private void apply(String hex) {
    view.apply(HexFormat.of().parseHex(hex), hex.length() / 2);
  }

  private int[] states() {
    return IntStream.range(0, map.seats()).map(map::get).toArray();
  }

  private record Heard(List<String> log) implements FrameReader.Listener {
    @Override
    public void message(byte[] start, int length) {
      log.add("message " + HexFormat.of().formatHex(start, 0, length));
    }

    @Override
    public void ping(byte[] payload) {
      log.add("ping " + HexFormat.of().formatHex(payload));
    }

    @Override
    public void closed() {
      log.add("closed");
    }
  }
}
