package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.loop.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LooksTest {
  @Test
  void aPassThatCallsWaitForIsHurriedButNeverTwoInARow() {
    EventLoopGroup group = Transport.group("looks", 1);
    try {
      var looks = new Looks(group.next());
      var hurried = new ArrayList<>(List.of(looks.hurries()));

      for (int pass = 0; pass < 4; pass++) {
        looks.afterQuickPass(() -> {});
        hurried.add(looks.hurries());
      }
      hurried.add(looks.hurries());

      assertThat(hurried).containsExactly(false, true, false, true, false, false);
    } finally {
      group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
  }

  @Test
  void aLookAtThousandsOfSocketsTakesMorePassesThanOneAtAFew() throws Exception {
    EventLoopGroup group = Transport.group("looks", 1);
    try {
      EventLoop thread = group.next();
      var order = new ArrayList<String>();
      var done = new CompletableFuture<List<String>>();
      var crowded = new Looks(thread);
      crowded.addSockets(6000);

      thread.execute(() -> {
        crowded.afterNext(() -> done.complete(List.copyOf(order)));
        new Looks(thread).afterNext(() -> order.add("few"));
      });

      assertThat(done.get(1, MINUTES)).containsExactly("few");
    } finally {
      group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }
  }
}
