package dev.holdfast.coordinator;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Rollout;
import dev.holdfast.host.release.Versions;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.wire.Decoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which build each node runs, and the format that the cluster stores. The format rises only when
 * every node has the next one and an operator says so. Until then any node can be rolled back.
 */
public final class Releases {
  private static final Logger log = LoggerFactory.getLogger(Releases.class);
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The session of a node that was killed is over well within this. */
  private static final Duration SESSION_END = EnsembleConnection.SESSION_TIMEOUT.multipliedBy(2);

  private final EnsembleConnection connection;
  private final ZooKeeperLayout layout;
  private volatile int format = Build.CURRENT.formats().oldest();

  /**
   * Has a node's data folder refuse builds that lack a format, before anything is written in it.
   */
  public interface FormatKeeper {
    void raiseTo(int format) throws IOException;
  }

  Releases(EnsembleConnection connection, ZooKeeperLayout layout) {
    this.connection = connection;
    this.layout = layout;
  }

  /** The newest format that this node may write. Any thread may ask, and it never blocks. */
  public int format() {
    return format;
  }

  /**
   * Returns the cluster's format, and fails unless this build can join it. It changes nothing, so
   * ask before opening the disk.
   */
  public int requireCompatible(NodeId self) throws JoinRefusedException, InterruptedException {
    long deadlineNanos = System.nanoTime() + SESSION_END.toNanos();
    while (true) {
      Rollout rollout = connection.retry(this::read);
      requireFormat(rollout.format());
      List<Rollout.Node> strangers =
          rollout.unableToLinkTo(Build.CURRENT).stream()
              .filter(it -> !it.name().equals(self.name()))
              .toList();
      if (strangers.isEmpty()) {
        return rollout.format();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new JoinRefusedException(
            "this is %s, which cannot share a cluster with the %s on %s. The data folder was not touched. Start this node on their release, or take a backup, stop every node and start all on one release"
                .formatted(
                    Build.CURRENT,
                    strangers.getFirst().build(),
                    strangers.stream().map(Rollout.Node::name).collect(Collectors.joining(", "))));
      }
      Thread.sleep(PAUSE);
    }
  }

  /**
   * Keeps a node that has registered at the cluster's format, from before this returns.
   *
   * @param onDisk the format of its folder, which a coordinator that was rebuilt learns from it
   * @param stop is told why the node cannot go on, on another thread
   */
  public void follow(int onDisk, FormatKeeper folder, Consumer<IOException> stop)
      throws IOException, InterruptedException {
    adopt(connection.retry(znodes -> atLeast(znodes, onDisk)), folder);
    connection.keep((znodes, watch) -> {
      while (true) {
        znodes.exists(layout.format(), watch);
        try {
          adopt(Math.max(format, readFormat(znodes, layout)), folder);
        } catch (IOException e) {
          stop.accept(e);
        }
        watch.await();
      }
    });
  }

  /** It fails if the ensemble is away. */
  public CompletableFuture<Rollout> rollout() {
    return connection.ask(this::read);
  }

  /** Switches on the nodes' newest format, unless the result has an {@link Rollout#obstacle}. */
  public CompletableFuture<Rollout> finishUpgrade() {
    return connection.ask(znodes -> {
      while (true) {
        List<Registrant> members = members(znodes);
        Rollout rollout = read(znodes, members);
        if (rollout.obstacle().isPresent() || rollout.sharedFormat() <= rollout.format()) {
          return rollout;
        }
        // A node that restarts meanwhile, perhaps on the earlier release, fails these checks.
        List<Op> sameRuns =
            members.stream().map(it -> Op.check(layout.node(it.node()), it.version())).toList();
        raise(znodes, rollout.sharedFormat(), sameRuns);
      }
    });
  }

  static Op create(ZooKeeperLayout layout, int format) {
    return Znodes.create(layout.format(), out -> out.number(format));
  }

  private void adopt(int next, FormatKeeper folder) throws IOException {
    requireFormat(next);
    folder.raiseTo(next);
    if (next != format) {
      log.info("The cluster stores format {}", next);
    }
    format = next;
  }

  private static void requireFormat(int format) throws JoinRefusedException {
    Versions own = Build.CURRENT.formats();
    if (!own.contains(format)) {
      String remedy =
          format > own.newest()
              ? "Its upgrade has been finished, so start this node on the later release"
              : "Upgrade one release at a time, and run holdfast finish-upgrade after each";
      throw new JoinRefusedException(
          "this is %s, but the cluster stores format %d. %s"
              .formatted(Build.CURRENT, format, remedy));
    }
  }

  private int atLeast(Znodes znodes, int least) throws KeeperException, InterruptedException {
    do {
      znodes.barrier(layout);
    } while (!raise(znodes, least, List.of()));
    return readFormat(znodes, layout);
  }

  /** It never lowers the format. Returns false if that, or one of the checks, changed meanwhile. */
  private boolean raise(Znodes znodes, int next, List<Op> checks)
      throws KeeperException, InterruptedException {
    Stat found = znodes.zooKeeper().exists(layout.format(), false);
    if (found != null && readFormat(znodes, layout) >= next) {
      return true;
    }
    var writes = new ArrayList<>(checks);
    writes.add(
        found == null
            ? create(layout, next)
            : Znodes.replace(layout.format(), found.getVersion(), out -> out.number(next)));
    return znodes.commit(writes);
  }

  static int readFormat(Znodes znodes, ZooKeeperLayout layout)
      throws KeeperException, InterruptedException {
    return znodes.find(layout.format(), Decoder::count).orElse(Build.CURRENT.formats().oldest());
  }

  private Rollout read(Znodes znodes) throws KeeperException, InterruptedException {
    return read(znodes, members(znodes));
  }

  private Rollout read(Znodes znodes, List<Registrant> members)
      throws KeeperException, InterruptedException {
    Map<Peer, Session> sessions =
        znodes
            .findAll(members.stream().map(it -> layout.session(it.node())).toList(), Session::read)
            .stream()
            .collect(Collectors.toMap(Session::self, it -> it));
    var record = new DeploymentRecord(connection, layout);
    DeploymentRecord.Survey deployed = record.survey(znodes);
    var running = new ArrayList<Rollout.Node>();
    var absent = new ArrayList<String>();
    for (Registrant member : members) {
      Session session = sessions.get(member.peer());
      if (session == null) {
        absent.add(member.node().name());
      } else {
        String name = member.node().name();
        String jar = deployed.reportOf(name).map(it -> it.runs().label()).orElse(session.jar());
        running.add(new Rollout.Node(name, session.build(), jar));
      }
    }
    Deployment.Settled settled = deployed.deployment().settled();
    return new Rollout(
        readFormat(znodes, layout),
        running,
        absent,
        deployed.remarks(),
        settled == null ? null : settled.jar().label(),
        deployed.astray().stream().map(it -> it.self().node()).toList());
  }

  private List<Registrant> members(Znodes znodes) throws KeeperException, InterruptedException {
    znodes.barrier(layout);
    return new Registry(layout)
        .readAll(znodes).stream()
            .filter(it -> it.member().state() != Member.State.BARRED)
            .sorted(Comparator.comparing(Registrant::node))
            .toList();
  }
}
