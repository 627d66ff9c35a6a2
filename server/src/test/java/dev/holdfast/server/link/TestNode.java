package dev.holdfast.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.security.Security;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Real links on a real loop, which note all that they hear. */
final class TestNode implements Links.Receiver, AutoCloseable {
  static final String CLUSTER = "cluster";
  static final String MALFORMED = "!malformed";

  record Heard(Peer from, byte[] frame) {}

  final Peer self;
  final Loop loop = new Loop("test-loop");
  final Links links;
  final InetSocketAddress address;
  final Map<NodeId, InetSocketAddress> directory = new ConcurrentHashMap<>();
  final Set<String> unknownJars = ConcurrentHashMap.newKeySet();
  final BlockingQueue<byte[]> saving = new LinkedBlockingQueue<>();
  final BlockingQueue<Boolean> savesSucceed = new LinkedBlockingQueue<>();
  volatile Jars.History history = Jars.History.NONE;
  final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
  final BlockingQueue<NodeId> closed = new LinkedBlockingQueue<>();

  TestNode(String cluster, String name, long run, LinkTimings timings) throws IOException {
    this(cluster, name, run, timings, Security.OFF);
  }

  TestNode(String cluster, String name, long run, LinkTimings timings, Security security)
      throws IOException {
    self = new Peer(new NodeId(name), 7, run);
    links =
        new Links(
            loop,
            cluster,
            self,
            new Jars(
                "jar of " + name, jar -> !unknownJars.contains(jar), () -> history, this::save),
            directory::get,
            this,
            timings,
            security,
            SocketBudget.privatePortMax());
    loop.afterEachBurst(links::flush);
    address = links.listen(new InetSocketAddress("127.0.0.1", 0));
  }

  /** Its disk now has a history, which is no more than the name of one jar. */
  void remembers(String jar) {
    history = new Jars.History(List.of(jar), jar.getBytes(UTF_8));
    unknownJars.remove(jar);
  }

  private void save(byte[] encoded) throws IOException {
    saving.add(encoded);
    try {
      if (!savesSucceed.take()) {
        throw new IOException("as planned");
      }
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
    remembers(new String(encoded, UTF_8));
  }

  void knows(TestNode other) {
    directory.put(other.self.node(), other.address);
  }

  void send(String to, String text) {
    send(to, Lane.LIVE, text.getBytes(UTF_8));
  }

  void send(String to, Lane lane, byte[] frame) {
    loop.execute(() -> links.send(new NodeId(to), lane, frame));
  }

  boolean isReceivingFrom(TestNode other) {
    return loop.ask(() -> links.isReceiving(other.self.node())).join();
  }

  Heard next() throws InterruptedException {
    Heard next = heard.poll(30, TimeUnit.SECONDS);
    assertThat(next).as("a frame for " + self).isNotNull();
    return next;
  }

  String nextText() throws InterruptedException {
    return new String(next().frame(), UTF_8);
  }

  String nextClosed() throws InterruptedException {
    return String.valueOf(closed.poll(30, TimeUnit.SECONDS));
  }

  @Override
  public void onFrame(Peer from, byte[] frame) {
    if (frame[0] == MALFORMED.charAt(0) && new String(frame, UTF_8).equals(MALFORMED)) {
      throw new MalformedException("as planned");
    }
    heard.add(new Heard(from, frame));
  }

  @Override
  public void onLinkClosed(NodeId node) {
    closed.add(node);
  }

  @Override
  public void close() {
    loop.close();
  }
}
