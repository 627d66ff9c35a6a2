package dev.holdfast.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairCreditTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void anIdleNodeRepairsAtTheFullRate() {
    assertThat(repairedInTenSeconds(0)).isBetween(9_900L, 10_100L);
  }

  @Test
  void liveWritesUseTheCreditFirst() {
    assertThat(repairedInTenSeconds(300)).isBetween(6_900L, 7_100L);
  }

  @Test
  void noAmountOfLiveWritingStopsRepair() {
    assertThat(repairedInTenSeconds(1_000_000)).isBetween(4_900L, 5_100L);
  }

  private static long repairedInTenSeconds(long liveBytesPerSecond) {
    var credit = new RepairCredit(1_000);
    var transfer =
        new Runnable() {
          long repaired;

          @Override
          public void run() {
            repaired += 10;
            credit.spend(10, this);
          }
        };
    credit.spend(10, transfer);
    for (int tick = 1; tick <= 1_000; tick++) {
      credit.tick(tick * SECOND / 100, tick * liveBytesPerSecond / 100);
    }
    return transfer.repaired;
  }
}
