package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullCoresTest {
  private static final int CORES = 8;

  private final FullCores cores = new FullCores();
  private final long[][] ticks = new long[CORES][10];
  private final BitSet allowed = BitSet.valueOf(new long[] {0xff});

  @BeforeEach
  void theFirstReadingShunsNothing() {
    assertThat(after("UUUU....")).isEmpty();
  }

  @Test
  void aCoreIsLeftAtOnceIfAProgramOrTheHostHasAllOfIt() {
    assertThat(after(".U.....S")).containsExactly(1, 7);
    assertThat(cores.idleShare()).isEqualTo(0.5);
  }

  @Test
  void niceWorkIsNotChasedAway() {
    assertThat(after(".....NNN")).isEmpty();
  }

  @Test
  void oneIdleMomentBringsNoThreadBack() {
    after(".......U");

    assertThat(after("........")).containsExactly(7);
    assertThat(after(".......U")).containsExactly(7);
    assertThat(after("........")).containsExactly(7);
    assertThat(after("........")).isEmpty();
  }

  @Test
  void aHostWithLittleToSpareLeavesOnlyACoreThatStaysFull() {
    after(".......U");

    for (int period = 0; period < 5; period++) {
      assertThat(after(period % 2 == 0 ? "UU-----U" : "U------U")).containsExactly(7);
    }
    assertThat(after("UU-----U")).containsExactly(0, 7);
  }

  @Test
  void aHostThatIsFullUsesEveryCore() {
    after(".......U");

    assertThat(after("UUUUUUUU")).isEmpty();
  }

  @Test
  void halfOfTheCoresAlwaysRemain() {
    assertThat(after("....UUUU")).containsExactly(4, 5, 6, 7);
    assertThat(after("...UUUUU")).isEmpty();
  }

  @Test
  void coresThatAreNotAllowedDoNotCount() {
    allowed.clear(4, CORES);

    assertThat(after("U---....")).isEmpty();
    assertThat(after("U...UUUU")).containsExactly(0);
  }

  /** A dot is half idle and a dash a twentieth. Letters are all user, nice or stolen time. */
  private List<Integer> after(String period) {
    var lines = new ArrayList<>(List.of("cpu  1 2 3 4 5 6 7 8 9 10"));
    for (int core = 0; core < CORES; core++) {
      char use = period.charAt(core);
      int idle = use == '.' ? 10 : use == '-' ? 1 : 0;
      ticks[core][3] += idle;
      ticks[core][use == 'N' ? 1 : use == 'S' ? 7 : 0] += 20 - idle;
      var line = new StringBuilder("cpu" + core);
      for (long count : ticks[core]) {
        line.append(' ').append(count);
      }
      lines.add(line.toString());
    }
    lines.add("intr 12 0 3");
    return cores.onReading(lines, allowed).stream().boxed().toList();
  }
}
