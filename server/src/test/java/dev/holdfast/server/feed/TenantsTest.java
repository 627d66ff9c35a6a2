package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.feed.Tenants.Origin;
import org.junit.jupiter.api.Test;

class TenantsTest {
  private final Tenants<Integer> tenants = new Tenants<>();

  @Test
  void aCrowdBehindOneProxyLosesNoPlaceToItsOwnNewcomers() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Origin("proxy", "buyer" + i / 2));
    }
    assertThat(tenants.makeWayFor(new Origin("proxy", "late"))).isEmpty();
  }

  @Test
  void aStrangerWhoForgesClientsKeepsOnlyTheOlderHalf() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Origin("stranger", "forged" + i));
    }
    for (int i = 0; i < 5; i++) {
      var buyer = new Origin("buyer" + i, "");
      assertThat(tenants.makeWayFor(buyer)).contains(9 - i);
      tenants.add(10 + i, buyer);
    }
    assertThat(tenants.makeWayFor(new Origin("late", ""))).isEmpty();
    assertThat(tenants.makeWayFor(new Origin("stranger", "again"))).isEmpty();
  }

  @Test
  void aHolderWhoHasLeftIsNoLongerTheLargest() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Origin("proxy", "first"));
    }
    for (int i = 0; i < 10; i++) {
      tenants.remove(i);
      tenants.add(10 + i, new Origin("proxy", "second"));
    }
    assertThat(tenants.makeWayFor(new Origin("proxy", "first"))).contains(19);
  }
}
