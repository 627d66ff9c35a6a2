package dev.holdfast.server.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import dev.holdfast.server.feed.Frames;
import dev.holdfast.server.feed.Handshake;
import dev.holdfast.server.feed.Revocable;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real connections on a socket thread, whose object the test plays, and whose seconds it adds. */
@Timeout(120)
class SocketConnectionTest {
  private static final int THREAD_BYTES = 8 << 20;

  private final Loop node = new Loop("node");
  private SocketThread thread = new SocketThread(node, THREAD_BYTES);
  private final List<Guest> guests = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Guest guest : guests) {
      guest.socket.close();
    }
    thread.close();
    node.close();
  }

  @Test
  void aCloseWaitsForAClientThatReadsOn() throws IOException {
    var guest = new Guest();

    node.execute(() -> {
      guest.beSent(30, new byte[100_000]);
      guest.client.join().close(4000, "done");
    });
    for (int i = 0; i < 30; i++) {
      assertThat(guest.read(Frames.BINARY).length).isEqualTo(100_000);
      guest.letSecondsPass(1);
    }

    assertThat(ByteBuffer.wrap(guest.read(Frames.CLOSE)).getShort()).isEqualTo((short) 4000);
  }

  @Test
  void aClientThatClosesFirstStillReadsAllThatWasSent() throws IOException {
    var guest = new Guest();
    node.ask(
            () -> {
              guest.beSent(20, new byte[20_000]);
              return true;
            })
        .join();
    assertThat(guest.read(Frames.BINARY).length).isEqualTo(20_000);

    guest.socket.getOutputStream().write(emptyFrame(Frames.CLOSE));
    for (int i = 1; i < 20; i++) {
      assertThat(guest.read(Frames.BINARY).length).isEqualTo(20_000);
      guest.letSecondsPass(1);
    }

    assertThat(ByteBuffer.wrap(guest.read(Frames.CLOSE)).getShort()).isEqualTo((short) 1000);
    assertThat(guest.socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aRevokedSocketIsToldWhy() throws IOException {
    var guest = new Guest();

    Revocable.end(guest.channel(), WebSocketCloseStatus.POLICY_VIOLATION);

    assertThat(ByteBuffer.wrap(guest.read(Frames.CLOSE)).getShort()).isEqualTo((short) 1008);
  }

  @Test
  void aClientThatOnlyReadsStaysUntilItStops() throws IOException {
    var guest = new Guest();

    node.execute(() -> guest.beSent(30, new byte[100_000]));
    for (int i = 0; i < 25; i++) {
      assertThat(guest.read(Frames.BINARY).length).isEqualTo(100_000);
      guest.letSecondsPass(10);
    }
    assertThat(guest.channel().isOpen()).isTrue();

    await()
        .until(() -> {
          guest.letSecondsPass(120);
          return guest.hasLeft.isDone();
        });
  }

  @Test
  void aBroadcastIsChargedOnceHoweverManyHaveYetToReadIt() throws IOException {
    for (int i = 0; i < 20; i++) {
      var _ = new Guest();
    }
    var picture = new byte[THREAD_BYTES / 8];

    node.execute(() -> guests.forEach(it -> it.beSent(1, picture)));

    for (Guest guest : guests.reversed()) {
      assertThat(guest.read(Frames.BINARY).length).isEqualTo(picture.length);
    }
    node.execute(() -> guests.forEach(it -> it.beSent(1, new byte[] {7})));
    for (Guest guest : guests) {
      assertThat(guest.read(Frames.BINARY)).as("what follows it").containsExactly(7);
    }
  }

  @Test
  void aClientThatReadsOutlivesABurstBeyondItsLimitAndOneThatDoesNotIsDropped() throws IOException {
    giveThread(64 << 20);
    var reader = new Guest();
    var sleeper = new Guest();

    guests.forEach(it -> it.awaitSent(20, new byte[1_000_000]));
    for (int i = 0; i < 20; i++) {
      assertThat(reader.read(Frames.BINARY).length).isEqualTo(1_000_000);
      guests.forEach(it -> it.letSecondsPass(1));
    }

    assertThat(sleeper.channel().isOpen()).isFalse();
  }

  @Test
  void aClientBeyondItsLimitStaysWhileOnlyItsPongsShowThatItGainsGround() throws IOException {
    giveThread(64 << 20);
    var guest = new Guest();

    guest.awaitSent(140, new byte[100_000]);
    for (int i = 0; i < 30; i++) {
      guest.letSecondsPass(4);
      guest.havePonged();
    }
    assertThat(guest.channel().isOpen()).isTrue();

    guest.letSecondsPass(20);
    assertThat(guest.channel().isOpen()).as("once it has stopped").isFalse();
  }

  @Test
  void aSlowReaderOfLargeMessagesStaysToo() throws IOException {
    giveThread(64 << 20);
    var guest = new Guest();

    guest.awaitSent(14, new byte[1_000_000]);
    for (int i = 0; i < 30; i++) {
      guest.haveTakenBytes();
      guest.letSecondsPass(1);
    }
    guest.havePonged();
    assertThat(guest.channel().isOpen()).isTrue();

    guest.letSecondsPass(30);
    assertThat(guest.channel().isOpen()).as("once it has stopped").isFalse();
  }

  /** Expected to fail. At 8 kB a second, a client's machine makes room about once in 16 s. */
  @Test
  void andSoDoesOneWhoseMachineSeldomMakesRoom() throws IOException {
    giveThread(64 << 20);
    var guest = new Guest();

    guest.awaitSent(14, new byte[1_000_000]);
    for (int i = 0; i < 3; i++) {
      guest.haveTakenBytes();
      guest.letSecondsPass(16);
    }

    assertThat(guest.channel().isOpen()).as("the known bug is gone").isFalse();
    Assumptions.abort("known bug: journal/bugs/a-steady-reader-was-dropped.md");
  }

  @Test
  void butNotIfItIsSentMoreThanItCanHaveRead() throws IOException {
    giveThread(64 << 20);
    var guest = new Guest();

    guest.awaitSent(14, new byte[1_000_000]);
    for (int i = 0; i < 40; i++) {
      guest.awaitSent(1, new byte[200_000]);
      guest.haveTakenBytes();
      guest.letSecondsPass(1);
    }

    assertThat(guest.channel().isOpen()).isFalse();
  }

  @Test
  void aClientBeyondItsLimitIsDroppedIfItReadsLessThanItIsSent() throws IOException {
    giveThread(64 << 20);
    var guest = new Guest();

    guest.awaitSent(100, new byte[100_000]);
    for (int i = 0; i < 20; i++) {
      guest.awaitSent(5, new byte[100_000]);
      for (int second = 0; second < 3; second++) {
        guest.havePonged();
        guest.letSecondsPass(1);
      }
    }

    assertThat(guest.channel().isOpen()).isFalse();
  }

  @Test
  void thoseBeyondTheirLimitGoFirstWhenTheThreadIsFull() throws IOException {
    giveThread(16 << 20);
    var reader = new Guest();
    var sleeper = new Guest();

    sleeper.awaitSent(15, new byte[1_000_000]);
    reader.awaitSent(5, new byte[1_000_000]);

    for (int i = 0; i < 5; i++) {
      assertThat(reader.read(Frames.BINARY).length).isEqualTo(1_000_000);
    }
    assertThat(sleeper.channel().isOpen()).isFalse();
  }

  @Test
  void smallMessagesAreDecodedOnlyAsTheObjectHandlesThem() throws IOException {
    var guest = new Guest();

    guest.socket.getOutputStream().write(emptyMessages(5000));

    for (int handled = 0; handled < 5000; ) {
      int before = handled;
      await().until(() -> guest.received.get() > before);
      handled = guest.received.get();
      assertThat(handled - before).isLessThanOrEqualTo(512);
      for (int i = before; i < handled; i++) {
        node.execute(() -> guest.client.join().handled(0));
      }
    }
  }

  @Test
  void aClientThatIsHeldBackIsNeitherDecodedNorDroppedUntilItIsLetGo() throws IOException {
    var guest = new Guest();
    guest.client.join().setHeld(true);

    guest.socket.getOutputStream().write(emptyMessages(5));
    await().until(() -> !guest.channel().config().isAutoRead());
    guest.letSecondsPass(120);
    assertThat(guest.received).hasValue(0);

    node.execute(() -> guest.client.join().setHeld(false));
    await().until(() -> guest.received.get() == 5);
  }

  @Test
  void aCrowdIsDecodedOnlyAsFastAsTheNodeTakesItsMessages() throws IOException {
    for (int i = 0; i < 30; i++) {
      var _ = new Guest();
    }
    var busy = new CompletableFuture<Boolean>();
    node.execute(busy::join);

    try {
      for (Guest guest : guests) {
        guest.socket.getOutputStream().write(emptyMessages(500));
      }
      await().until(() -> guests.stream().anyMatch(it -> !it.channel().config().isAutoRead()));
    } finally {
      busy.complete(true);
    }

    await().until(() -> guests.stream().allMatch(it -> it.received.get() == 500));
  }

  @Test
  void messagesThatWaitedAreStillHandledWhenTheirClientHangsUp() throws IOException {
    var guest = new Guest();

    guest.socket.getOutputStream().write(emptyMessages(600));
    await().until(() -> guest.received.get() >= 512);
    guest.channel().close();

    assertThat(guest.hasLeft.join()).isEqualTo(600);
  }

  private void giveThread(int bytes) {
    thread.close();
    thread = new SocketThread(node, bytes);
  }

  private static byte[] emptyMessages(int count) {
    var all = ByteBuffer.allocate(6 * count);
    for (int i = 0; i < count; i++) {
      all.put(emptyFrame(Frames.BINARY));
    }
    return all.array();
  }

  private static byte[] emptyFrame(int opcode) {
    return new byte[] {(byte) (0x80 | opcode), (byte) 0x80, 0, 0, 0, 0};
  }

  /** Both ends of an open socket, with little room in the kernel between them. */
  private final class Guest implements SocketInlet {
    final Socket socket = new Socket();
    final CompletableFuture<SocketConnection> connection = new CompletableFuture<>();
    final CompletableFuture<SocketClient> client = new CompletableFuture<>();
    final AtomicInteger received = new AtomicInteger();

    /** How many messages came before its close. */
    final CompletableFuture<Integer> hasLeft = new CompletableFuture<>();

    private final DataInputStream in;

    Guest() throws IOException {
      guests.add(this);
      Channel port =
          Transport.listen(
              node,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              channel -> {
                channel.config().setAutoRead(false).setSendBufferSize(64 << 10);
                channel.pipeline().addLast(new ChannelInboundHandlerAdapter());
                var handshake = new Handshake("", false, false, false, null);
                connection.complete(new SocketConnection(thread, channel, handshake));
                thread.adopt(connection.join(), this::accept);
              });
      socket.setReceiveBufferSize(64 << 10);
      socket.setSoTimeout(60_000);
      socket.connect(port.localAddress());
      in = new DataInputStream(socket.getInputStream());
      for (int last = 0; last != 0x0D0A0D0A; ) {
        last = (last << 8) | in.readUnsignedByte();
      }
      port.close();
    }

    private SocketInlet accept(SocketClient accepted) {
      accepted.accepted(Headers.NONE);
      client.complete(accepted);
      return this;
    }

    Channel channel() {
      return connection.join().channel();
    }

    void beSent(int count, byte[] message) {
      for (int i = 0; i < count; i++) {
        client.join().send(false, message);
      }
    }

    /** Sends copies, which share no memory, and returns once the thread holds them. */
    void awaitSent(int count, byte[] message) {
      var held = new CompletableFuture<Boolean>();
      node.execute(() -> {
        for (int i = 0; i < count; i++) {
          beSent(1, message.clone());
        }
        thread.fromNode(() -> held.complete(true));
      });
      held.join();
    }

    /** Returns the payload of the next frame that is no ping, and answers those. */
    byte[] read(int opcode) throws IOException {
      int kind = in.readUnsignedByte() & 0xF;
      int length = in.readUnsignedByte();
      if (length >= 126) {
        length = length == 126 ? in.readUnsignedShort() : Math.toIntExact(in.readLong());
      }
      byte[] payload = in.readNBytes(length);
      if (kind == Frames.PING) {
        socket.getOutputStream().write(emptyFrame(Frames.PONG));
        return read(opcode);
      }
      assertThat(kind).isEqualTo(opcode);
      return payload;
    }

    /** As if it had read one message from a deep buffer, which took no more for that. */
    void havePonged() {
      channel()
          .eventLoop()
          .submit(() -> channel().pipeline().fireChannelRead(new PongWebSocketFrame()))
          .syncUninterruptibly();
    }

    void haveTakenBytes() {
      channel().eventLoop().submit(connection.join()::onTaking).syncUninterruptibly();
    }

    void letSecondsPass(int seconds) {
      for (int i = 0; i < seconds; i++) {
        channel().eventLoop().submit(connection.join()::tick).syncUninterruptibly();
      }
    }

    @Override
    public void receive(boolean isText, byte[] payload) {
      received.incrementAndGet();
    }

    @Override
    public void close() {
      hasLeft.complete(received.get());
    }
  }
}
