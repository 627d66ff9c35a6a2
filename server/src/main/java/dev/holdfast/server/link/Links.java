package dev.holdfast.server.link;

import dev.holdfast.host.security.Security;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.Invariant;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's links to all its peers. Use it on the loop, and {@link #flush} after each burst. */
public final class Links implements Network {
  /** Is told, on the loop, what the links bring. */
  public interface Receiver {
    /** Throwing {@link MalformedException} closes the connection; anything else halts the node. */
    void onFrame(Peer from, byte[] frame);

    /** The live link has closed or fallen silent, or could not be opened. Frames may be lost. */
    void onLinkClosed(NodeId node);
  }

  private static final Logger log = LoggerFactory.getLogger(Links.class);
  private static final int CONNECTIONS_MAX = 8192;

  /** A lost SYN is next sent after a second, and then ever more rarely; a new dial is sooner. */
  private static final int CONNECT_MILLIS = 1000;

  private final Loop loop;
  private final String cluster;
  private final Peer self;
  private final Jars jars;
  private final Histories histories;
  private final Function<NodeId, @Nullable InetSocketAddress> directory;
  private final Receiver receiver;
  private final Security security;
  private final Map<NodeId, Link> live = new HashMap<>();
  private final Map<NodeId, Link> repair = new HashMap<>();
  private final Set<PeerConnection> connections = new LinkedHashSet<>();

  /** Accepted, and yet to say who they are. The oldest first. */
  private final SequencedSet<PeerConnection> strangers = new LinkedHashSet<>();

  private final int strangersMax;
  private final Departures departures;
  private final JarLoans jarLoans = new JarLoans();
  private final LongAdder framesDropped = new LongAdder();
  private final LongAdder connectionsRejected = new LongAdder();
  private boolean warnedThisTick;

  /**
   * @param directory the address that a node advertises, if known. It must not block, and may leave
   *     the address unresolved.
   * @param strangersMax how many accepted connections may have yet to say who they are
   */
  public Links(
      Loop loop,
      String cluster,
      Peer self,
      Jars jars,
      Function<NodeId, @Nullable InetSocketAddress> directory,
      Receiver receiver,
      LinkTimings timings,
      Security security,
      int strangersMax) {
    this.strangersMax = strangersMax;
    this.loop = loop;
    this.security = security;
    this.cluster = cluster;
    this.self = self;
    this.jars = jars;
    histories = new Histories(loop, jars);
    departures = new Departures(System::nanoTime, loop::lingerNanos);
    this.directory = directory;
    this.receiver = receiver;
    loop.every(timings.tick().toNanos(), () -> tick(timings));
  }

  /** Starts to accept peers, until the loop closes. It blocks, so call it on another thread. */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    return (InetSocketAddress) Transport.listen(loop, address, this::accept).localAddress();
  }

  @Override
  public void send(NodeId to, Lane lane, byte[] frame) {
    send(to, lane, frame, true);
  }

  private void send(NodeId to, Lane lane, byte[] frame, boolean isAwaited) {
    Invariant.check(frame.length > 0 && frame.length <= FRAME_BYTES_MAX, "frame size out of range");
    if (to.equals(self.node())) {
      loop.execute(() -> receiver.onFrame(self, frame));
    } else if (!link(to, lane).send(frame, isAwaited)) {
      framesDropped.increment();
    }
  }

  @Override
  public void sendLingering(NodeId to, byte[] frame) {
    send(to, Lane.LIVE, frame, false);
  }

  @Override
  public boolean hasRoom(NodeId to) {
    Link link = live.get(to);
    return link == null || link.hasRoom();
  }

  @Override
  public boolean hasRoomForAppends(NodeId to) {
    Link link = live.get(to);
    return link == null || link.hasRoomForAppends();
  }

  @Override
  public boolean isReceiving(NodeId from) {
    Link link = live.get(from);
    return link != null && link.isReceiving();
  }

  @Override
  public boolean speaks(NodeId node, int linkVersion) {
    Link link = live.get(node);
    return node.equals(self.node()) || (link != null && link.speaks(linkVersion));
  }

  /** Writes all that has been sent and is due, with one system call for each connection. */
  public void flush() {
    departures.flush();
  }

  /** What gives deployed jars to the nodes that ask at this port. Any thread may use it. */
  public JarLoans jarLoans() {
    return jarLoans;
  }

  /** How many frames met a full link. Any thread may ask. */
  public long framesDropped() {
    return framesDropped.sum();
  }

  /** How many connections were closed for what they sent. Any thread may ask. */
  public long connectionsRejected() {
    return connectionsRejected.sum();
  }

  void deliver(Peer from, byte[] frame) {
    loop.burstNanos();
    receiver.onFrame(from, frame);
  }

  Hello helloTo(Link link) {
    return new Hello(cluster, self, link.node(), link.lane(), jars.own());
  }

  /** Checks a handshake, and returns the link that its connection serves. */
  Link admit(Hello hello, @Nullable Link dialledFor) {
    NodeId from = hello.from().node();
    if (!hello.cluster().equals(cluster)) {
      throw new MalformedException("it belongs to another cluster, or generation of this one");
    }
    if (!hello.to().equals(self.node()) || from.equals(self.node())) {
      throw new MalformedException(from + " meant to reach " + hello.to());
    }
    Link link = link(from, hello.lane());
    if (dialledFor != null && dialledFor != link) {
      throw new MalformedException(from + " answered in place of " + dialledFor.node());
    }
    return link;
  }

  /** A new jar may come a moment before the news of it, so this is not counted as bad input. */
  boolean remembersJarOf(Hello hello) {
    boolean remembers = jars.isRemembered().test(hello.jar());
    if (!remembers && !warnedThisTick) {
      warnedThisTick = true;
      log.warn("{} is kept waiting until the coordinator has told of its jar", hello.from().node());
    }
    return remembers;
  }

  void onGreeted(PeerConnection connection) {
    strangers.remove(connection);
  }

  void rejected(@Nullable SocketAddress remote, String reason) {
    connectionsRejected.increment();
    if (!warnedThisTick) {
      warnedThisTick = true;
      log.warn("Closed the peer connection with {}: {}", remote, reason);
    }
  }

  void reportClosed(Link link) {
    if (link.lane() == Lane.LIVE) {
      receiver.onLinkClosed(link.node());
    }
  }

  /**
   * Ends, always later, in the link's {@code onOpened}, {@code onClosed} or {@code onDialFailed}.
   */
  void dial(Link link, long delayNanos) {
    loop.after(
        delayNanos,
        () -> {
          InetSocketAddress address = directory.apply(link.node());
          if (address == null) {
            link.onDialFailed();
          } else if (address.isUnresolved()) {
            Errands.start("dial", () -> resolveAndConnect(link, address));
          } else {
            connect(link, address);
          }
        });
  }

  /** Looks the name up afresh for each dial, since a replaced host keeps its name. It blocks. */
  private void resolveAndConnect(Link link, InetSocketAddress name) {
    var address = new InetSocketAddress(name.getHostString(), name.getPort());
    loop.execute(address.isUnresolved() ? link::onDialFailed : () -> connect(link, address));
  }

  private void connect(Link link, InetSocketAddress address) {
    ChannelFuture registered =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(Transport.client())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(initializer(link))
            .register();
    if (registered.isSuccess()) {
      registered.channel().connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else {
      // Registering on the loop's own thread ends at once. It fails when descriptors have run out.
      link.onDialFailed();
    }
  }

  private void accept(SocketChannel channel) {
    channel.pipeline().addLast(initializer(null));
    loop.eventLoop().register(channel);
    if (connections.size() > CONNECTIONS_MAX) {
      channel.close();
    } else if (strangers.size() > strangersMax) {
      // A peer says who it is at once, so the oldest is the least likely to be one.
      strangers.removeFirst().drop();
    }
  }

  private ChannelInitializer<Channel> initializer(@Nullable Link dialledFor) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        var connection = new PeerConnection(Links.this, histories, departures, channel, dialledFor);
        connections.add(connection);
        if (dialledFor == null) {
          strangers.add(connection);
        }
        security.peers(dialledFor != null).protect(channel);
        channel.pipeline().addLast(connection.decoder, connection);
        // Posted, because a write can close the channel, and no port calls back from inside a call.
        channel.closeFuture().addListener(_ -> loop.execute(() -> forget(connection)));
      }
    };
  }

  private void forget(PeerConnection connection) {
    connections.remove(connection);
    strangers.remove(connection);
    histories.forget(connection);
    connection.onClosed();
  }

  private Link link(NodeId node, Lane lane) {
    Map<NodeId, Link> links = lane == Lane.LIVE ? live : repair;
    Link link = links.get(node);
    if (link == null) {
      link = new Link(this, self.node(), node, lane);
      links.put(node, link);
    }
    return link;
  }

  private void tick(LinkTimings timings) {
    warnedThisTick = false;
    for (PeerConnection connection : List.copyOf(connections)) {
      connection.tick(timings);
    }
  }
}
