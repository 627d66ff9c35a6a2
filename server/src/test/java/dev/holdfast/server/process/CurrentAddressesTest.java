package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CurrentAddressesTest {
  @Test
  void anIdleNamesOldAddressIsNotUsedEvenIfTheLookUpFails() throws Exception {
    var old = List.of(InetAddress.ofLiteral("127.0.1.1"));
    var moved = List.of(InetAddress.ofLiteral("127.0.1.2"));
    var answers = new ArrayDeque<>(List.of(old, moved));
    var clock = new AtomicLong();
    var name = new CurrentAddresses(answers::remove, clock::get);

    assertThat(name.get()).isEqualTo(old);
    assertThat(name.get()).isEqualTo(old);
    clock.addAndGet(TimeUnit.SECONDS.toNanos(3));
    assertThat(name.get()).isEqualTo(moved);
    clock.addAndGet(TimeUnit.SECONDS.toNanos(3));
    assertThatThrownBy(name::get).isInstanceOf(UnknownHostException.class);
  }
}
