package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.io.ByteArrayOutputStream;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * The znodes through which a rebuild and the waiting nodes talk, on a coordinator that holds no
 * cluster yet. So the command needs no node's address, and nodes need no other port or credential.
 * Every method is safe to repeat.
 *
 * <pre>
 * /holdfast/rebuild/request       what the latest rebuild asks
 *                  /reports/NAME  which request a node has answered, and in which parts
 *                  /parts/ID-N    its report, which may be too large for one znode
 * </pre>
 */
record RebuildMailbox(Znodes znodes) {
  private static final String BASE = ZooKeeperLayout.ROOT + "/rebuild";
  private static final String REQUEST = BASE + "/request";
  private static final String REPORTS = BASE + "/reports";
  private static final String PARTS = BASE + "/parts";
  private static final int PART_BYTES_MAX = 512 * 1024;

  /**
   * The command may be of another build, so raise it unless a {@link NodeReport} only grows at its
   * end.
   */
  private static final int REPORT_FORMAT = 3;

  /**
   * @param id tells this request's answers from those to any other
   * @param asked the generation to promise. Asking for the first promises nothing.
   */
  record Request(long id, Generation asked) {
    static Request of(Generation asked) {
      return new Request(randomId(), asked);
    }

    private static Request read(Decoder in) {
      return new Request(in.number(), Generation.read(in));
    }

    private void write(Encoder out) {
      asked.write(out.number(id));
    }
  }

  private record Envelope(long request, long id, int parts) {
    private static Envelope read(Decoder in) {
      return new Envelope(in.number(), in.number(), in.count());
    }

    private void write(Encoder out) {
      out.number(request).number(id).number(parts);
    }

    private String part(int number) {
      return PARTS + "/" + id + "-" + number;
    }
  }

  static long randomId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Replaces any earlier request. Returns false, and asks nothing, if there is a cluster. */
  boolean ask(Request request) throws KeeperException, InterruptedException {
    znodes.commit(List.of(Znodes.createEmpty(ZooKeeperLayout.ROOT)));
    if (znodes.exists(ZooKeeperLayout.SETTINGS, null)) {
      return false;
    }
    znodes.commit(
        List.of(
            Znodes.createEmpty(BASE),
            Znodes.createEmpty(REPORTS),
            Znodes.createEmpty(PARTS),
            Znodes.create(REQUEST, Request.of(Generation.FIRST)::write)));
    // A node that promised a later generation than the cluster's could never join it. Making and
    // deleting the settings in one step is ZooKeeper's only way to say "if there are none".
    return znodes.commit(
        List.of(
            Znodes.createEmpty(ZooKeeperLayout.SETTINGS),
            Op.delete(ZooKeeperLayout.SETTINGS, Znodes.ANY_VERSION),
            Znodes.replace(REQUEST, Znodes.ANY_VERSION, request::write)));
  }

  /** Waits for a request other than {@code answered}. Empty once there is a cluster. */
  Optional<Request> awaitRequest(long answered, PathWatch watch)
      throws KeeperException, InterruptedException {
    while (!znodes.exists(ZooKeeperLayout.SETTINGS, watch)) {
      if (znodes.exists(REQUEST, watch)) {
        Request request = znodes.read(REQUEST, Request::read);
        if (request.id() != answered) {
          return Optional.of(request);
        }
      }
      watch.await();
    }
    return Optional.empty();
  }

  void answer(Request request, NodeReport report) throws KeeperException, InterruptedException {
    var encoded = new Encoder().tag(REPORT_FORMAT);
    report.write(encoded);
    answer(request, report.node(), encoded.toBytes());
  }

  void answer(Request request, NodeId node, byte[] bytes)
      throws KeeperException, InterruptedException {
    var envelope =
        new Envelope(request.id(), randomId(), Math.ceilDiv(bytes.length, PART_BYTES_MAX));
    for (int part = 0; part < envelope.parts(); part++) {
      int from = part * PART_BYTES_MAX;
      byte[] slice = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PART_BYTES_MAX));
      znodes.commit(List.of(Znodes.create(envelope.part(part), out -> out.bytes(slice))));
    }
    znodes.put(REPORTS + "/" + node, envelope::write);
  }

  /**
   * Adds the answers to {@code request} that {@code reports} does not have yet.
   *
   * @throws MalformedException if one is from a build that reports in another format
   */
  void collect(Request request, Map<NodeId, NodeReport> reports)
      throws KeeperException, InterruptedException {
    for (String name : znodes.children(REPORTS, null)) {
      if (reports.containsKey(new NodeId(name))) {
        continue;
      }
      Optional<Envelope> envelope = znodes.find(REPORTS + "/" + name, Envelope::read);
      if (envelope.isPresent() && envelope.get().request() == request.id()) {
        reports.put(new NodeId(name), open(name, envelope.get()));
      }
    }
  }

  /** A write that fails if another rebuild asks anything. Empty if one already has. */
  Optional<Op> whileLatest(Request request) throws KeeperException, InterruptedException {
    var stat = new Stat();
    Request latest = Znodes.decode(znodes.zooKeeper().getData(REQUEST, null, stat), Request::read);
    return latest.equals(request)
        ? Optional.of(Op.check(REQUEST, stat.getVersion()))
        : Optional.empty();
  }

  /** Frees the coordinator's memory of the reports, once the cluster is there. */
  void clear() throws KeeperException, InterruptedException {
    for (String folder : List.of(REPORTS, PARTS)) {
      for (String name : znodes.children(folder, null)) {
        znodes.zooKeeper().delete(folder + "/" + name, Znodes.ANY_VERSION);
      }
    }
  }

  private NodeReport open(String node, Envelope envelope)
      throws KeeperException, InterruptedException {
    var bytes = new ByteArrayOutputStream();
    for (int part = 0; part < envelope.parts(); part++) {
      bytes.writeBytes(znodes.read(envelope.part(part), Decoder::bytes));
    }
    var in = new Decoder(bytes.toByteArray());
    int format = in.tag();
    if (format != REPORT_FORMAT) {
      throw new MalformedException(
          "node %s reports in format %d, but this command reads %d. Run the command and every node from one build"
              .formatted(node, format, REPORT_FORMAT));
    }
    return NodeReport.read(in);
  }
}
