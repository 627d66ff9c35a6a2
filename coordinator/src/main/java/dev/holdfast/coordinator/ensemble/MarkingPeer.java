package dev.holdfast.coordinator.ensemble;

import dev.holdfast.coordinator.ensemble.Ensemble.Port;
import dev.holdfast.host.security.Security;
import java.io.IOException;
import java.net.BindException;
import java.util.HashMap;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's server, tuned for quick failover, which moves a {@link PositionMark} between each
 * sync and its acknowledgment.
 */
final class MarkingPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(MarkingPeer.class);

  private final MemberData copy;
  private final PositionMark mark;
  private final MarkingLog log;
  private final Acquaintances known;
  private MemberActivity activity = new MemberActivity();

  /** Sets what ZooKeeper keeps for a whole process. It must run before a server is made. */
  static void configureProcess() {
    // With this, a member that has no data has no vote either.
    System.setProperty("zookeeper.db.autocreate", "false");
    System.setProperty("zookeeper.admin.enableServer", "false");
    System.setProperty("zookeeper.cnxTimeout", "500");
    System.setProperty("zookeeper.fastleader.maxNotificationInterval", "1000");
    System.setProperty("zookeeper.preAllocSize", "4096");
    System.setProperty("zookeeper.snapSizeLimitInKb", "65536");
    // Nothing checks the log from before the last snapshot, so no other member is filled from it.
    System.setProperty("zookeeper.snapshotSizeFactor", "-1");
    QuorumPeerConfig.setStandaloneEnabled(false);
  }

  MarkingPeer(MemberConfig config, MemberData copy, PositionMark mark) throws IOException {
    this.copy = copy;
    this.mark = mark;
    known = Acquaintances.of(config.ensemble());
    log = new MarkingLog(copy, mark);
    setTxnFactory(log);
    setZKDatabase(new ZKDatabase(log));
    setMyid(config.id());
    setQuorumVerifier(votersOf(config.ensemble()), false);
    setElectionType(3);
    // A member has one address, and the check throws if a connection closes meanwhile.
    setMultiAddressReachabilityCheckEnabled(false);
    setTickTime(200);
    setSyncLimit(5);
    setInitLimit(50);
    setMinSessionTimeout(2_000);
    setMaxSessionTimeout(60_000);
    setClientPortListenBacklog(2_048);
    initConfigInZKDatabase();
    if (config.security() instanceof Security.On) {
      setSslQuorum(true);
      setSecureCnxnFactory(listen(config, secureFactory(), true));
    } else {
      setCnxnFactory(listen(config, ServerCnxnFactory.createFactory(), false));
    }
    initialize();
  }

  /** Whether it is part of a quorum, and its disk holds all that the quorum had when it joined. */
  boolean isServing() {
    return getZabState() == ZabState.BROADCAST;
  }

  @Override
  public synchronized void start() {
    super.start();
    Thread.ofPlatform().name("redialler").daemon().start(new Redialler(this));
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    return isSslQuorum() ? new ElectionPort(this, known) : super.createCnxnManager();
  }

  @Override
  protected Election createElectionAlgorithm(int type) {
    Election election = super.createElectionAlgorithm(type);
    ElectionThreads.guard(election);
    return election;
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog logFactory) throws IOException, X509Exception {
    Leader made = super.makeLeader(logFactory);
    if (isSslQuorum()) {
      QuorumPort.installIn(made, known);
    }
    return made;
  }

  @Override
  public void shutdown() {
    log.expectInterruption();
    super.shutdown();
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    super.setAcceptedEpoch(epoch);
    copy.syncNames();
    mark.move(position -> position.withAcceptedEpoch(epoch));
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    super.setCurrentEpoch(epoch);
    copy.syncNames();
    mark.move(position -> position.withCurrentEpoch(epoch));
  }

  @Override
  public synchronized void setZabState(ZabState state) {
    if (state == ZabState.BROADCAST) {
      LOG.info("Part of a quorum, and {}", getServerState());
    } else if (isServing()) {
      LOG.info("No longer part of a quorum");
    }
    super.setZabState(state);
    report();
  }

  @Override
  public synchronized void setPeerState(ServerState state) {
    super.setPeerState(state);
    report();
  }

  /** Keeps {@code listener} current from now on. */
  synchronized void reportTo(MemberActivity listener) {
    activity = listener;
    report();
  }

  private void report() {
    activity.enter(
        switch (getPeerState()) {
          case LOOKING -> MemberActivity.State.IDLE;
          case LEADING -> isServing() ? MemberActivity.State.LEADING : MemberActivity.State.BUSY;
          case FOLLOWING, OBSERVING -> MemberActivity.State.BUSY;
        });
  }

  private static QuorumMaj votersOf(Ensemble ensemble) {
    var voters = new HashMap<Long, QuorumServer>();
    for (int id : ensemble.ids()) {
      String address = ensemble.authority(id, Port.QUORUM) + ":" + ensemble.port(id, Port.ELECTION);
      try {
        voters.put((long) id, new QuorumServer(id, address));
      } catch (QuorumPeerConfig.ConfigException e) {
        throw new IllegalArgumentException("not a member's address: " + address, e);
      }
    }
    return new QuorumMaj(voters);
  }

  /** Only ZooKeeper's Netty server speaks TLS, and only this property can ask for it. */
  private ServerCnxnFactory secureFactory() throws IOException {
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
    try {
      var factory = (NettyServerCnxnFactory) ServerCnxnFactory.createFactory();
      ClientPort.installIn(factory, known);
      return factory;
    } finally {
      System.clearProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY);
    }
  }

  private ServerCnxnFactory listen(MemberConfig config, ServerCnxnFactory factory, boolean secure)
      throws IOException {
    try {
      int unlimited = 0;
      var address = config.ensemble().resolve(config.id(), Port.CLIENT);
      factory.configure(address, unlimited, getClientPortListenBacklog(), secure);
      return factory;
    } catch (BindException e) {
      String address = config.ensemble().authority(config.id(), Port.CLIENT);
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }
}
