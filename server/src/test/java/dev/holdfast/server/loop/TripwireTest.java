package dev.holdfast.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.holdfast.faults.cluster.FreePorts;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TripwireTest {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private final Loop loop = new Loop("test-loop");
  private final InetAddress loopback = InetAddress.getLoopbackAddress();
  private final InetSocketAddress address = new InetSocketAddress(loopback, FreePorts.run(1));
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();

  @BeforeEach
  void onlyOnLinux() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void aListenerIsAlsoOpenAboveEveryClientUntilItCloses() throws Exception {
    Channel listener = Transport.listen(loop, address, accepted::complete);
    loop.ask(() -> "bound").get();

    assertThat(descriptorsOf(listener)).anyMatch(d -> d >= SocketBudget.ofThisProcess().max());
    listener.close().sync();
    assertThatThrownBy(() -> new Socket(loopback, address.getPort()).close())
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void aConnectionThatNettyClosesByItselfIsReallyClosed() throws Exception {
    Transport.listen(
        loop,
        address,
        channel -> {
          loop.eventLoop().register(channel);
          Tripwire.set(channel);
          accepted.complete(channel);
        });
    try (var peer = new Socket(loopback, address.getPort())) {
      assertThat(descriptorsOf(accepted.get())).hasSize(2);
      peer.shutdownOutput();

      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static List<Integer> descriptorsOf(Channel channel) throws IOException {
    int own = ((UnixChannel) channel).fd().intValue();
    Path socket = Files.readSymbolicLink(DESCRIPTORS.resolve(Integer.toString(own)));
    var same = new ArrayList<Integer>();
    try (var all = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path descriptor : all) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(socket)) {
            same.add(Integer.valueOf(descriptor.getFileName().toString()));
          }
        } catch (NoSuchFileException closedMeanwhile) {
          // It was some other test's.
        }
      }
    }
    return same;
  }
}
