package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.http.Source;
import java.util.function.Function;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantsTest {
  private final Tenants<Integer> tenants = new Tenants<>();

  @Test
  void aCrowdBehindOneProxyLosesNoPlaceToItsOwnNewcomers() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Source("proxy", "buyer" + i / 2));
    }
    assertThat(tenants.makeWayFor(new Source("proxy", "late"))).isEmpty();
  }

  @Test
  void aStrangerWhoForgesClientsKeepsOnlyTheOlderHalf() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Source("stranger", "forged" + i));
    }
    for (int i = 0; i < 5; i++) {
      var buyer = new Source("buyer" + i, "");
      assertThat(tenants.makeWayFor(buyer)).contains(9 - i);
      tenants.add(10 + i, buyer);
    }
    assertThat(tenants.makeWayFor(new Source("late", ""))).isEmpty();
    assertThat(tenants.makeWayFor(new Source("stranger", "again"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 50})
  void aStrangerWithSeveralAddressesKeepsOnlyTheOlderHalf(int addresses) {
    for (int i = 0; i < 1000; i++) {
      tenants.add(i, new Source("stranger" + i % addresses, "forged" + i));
    }

    for (int i = 0; i < 500; i++) {
      var buyer = new Source("buyer" + i, "");
      assertThat(tenants.makeWayFor(buyer).orElseThrow()).isBetween(500, 999);
      tenants.add(1000 + i, buyer);
    }

    assertThat(tenants.makeWayFor(new Source("stranger0", "again"))).isEmpty();
  }

  @ParameterizedTest(name = "behind a proxy: {0}")
  @ValueSource(booleans = {false, true})
  void allTheAddressesOfOneIpv6NetworkAreOneStrangers(boolean isProxied) {
    Function<String, Source> from = it -> isProxied ? Source.of("proxy", it) : Source.of(it, null);
    for (int i = 0; i < 10; i++) {
      tenants.add(i, from.apply("2001:db8:0:1::" + i));
    }

    assertThat(tenants.makeWayFor(from.apply("2001:db8:0:1:ffff::1"))).isEmpty();
    assertThat(tenants.makeWayFor(from.apply("2001:db8:0:2::1"))).contains(9);
  }

  @Test
  void aStrangerWithAnAddressForEachConnectionLeavesAProxyHalf() {
    for (int i = 0; i < 100; i++) {
      tenants.add(i, new Source("proxy", "buyer" + i));
    }

    for (int i = 100; i < 300; i++) {
      var stranger = new Source("stranger" + i, "");
      if (tenants.makeWayFor(stranger).isPresent()) {
        tenants.add(i, stranger);
      }
    }

    assertThat(tenants.all()).filteredOn(it -> it < 100).hasSize(50);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void oneWhoCameFirstStillLeavesABuyerAPlace() {
    for (int i = 0; i < 100; i++) {
      tenants.add(i, new Source("stranger" + i, ""));
    }

    assertThat(tenants.makeWayFor(new Source("buyer", ""))).as("the known bug is gone").isEmpty();
    Assumptions.abort("known bug: journal/bugs/a-stranger-who-looks-like-a-crowd.md");
  }

  @Test
  void aHolderWhoHasLeftIsNoLongerTheLargest() {
    for (int i = 0; i < 10; i++) {
      tenants.add(i, new Source("proxy", "first"));
    }
    for (int i = 0; i < 10; i++) {
      tenants.remove(i);
      tenants.add(10 + i, new Source("proxy", "second"));
    }
    assertThat(tenants.makeWayFor(new Source("proxy", "first"))).contains(19);
  }
}
