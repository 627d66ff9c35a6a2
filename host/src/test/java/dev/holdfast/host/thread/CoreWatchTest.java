package dev.holdfast.host.thread;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreWatchTest {
  @Test
  void aThreadThatNeverRestsKeepsItsCoreHoweverLittleEveryCoreGives() {
    assertThat(CoreWatch.keepsCore(0.98, 0, 1)).isTrue();
    assertThat(CoreWatch.keepsCore(0.35, 0.62, 0.1)).isTrue();
  }

  @Test
  void itGivesUpACoreThatItSharesWhileOthersAreIdle() {
    assertThat(CoreWatch.keepsCore(0.5, 0.5, 0.7)).isFalse();
  }

  /** Linux counts a wait only once it is over, and a host's theft not at all. */
  @Test
  void andOneOnWhichItHasHardlyRun() {
    assertThat(CoreWatch.keepsCore(0.05, 0, 0)).isFalse();
  }
}
