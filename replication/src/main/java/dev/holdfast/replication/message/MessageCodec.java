package dev.holdfast.replication.message;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message.Ack;
import dev.holdfast.replication.message.Message.Addressee;
import dev.holdfast.replication.message.Message.Append;
import dev.holdfast.replication.message.Message.AppendRejected;
import dev.holdfast.replication.message.Message.CopyFrom;
import dev.holdfast.replication.message.Message.CopyStatus;
import dev.holdfast.replication.message.Message.Demand;
import dev.holdfast.replication.message.Message.Donate;
import dev.holdfast.replication.message.Message.Fence;
import dev.holdfast.replication.message.Message.Fetch;
import dev.holdfast.replication.message.Message.FetchSnapshot;
import dev.holdfast.replication.message.Message.HandOver;
import dev.holdfast.replication.message.Message.Heartbeat;
import dev.holdfast.replication.message.Message.Lagging;
import dev.holdfast.replication.message.Message.Load;
import dev.holdfast.replication.message.Message.MetadataUpdate;
import dev.holdfast.replication.message.Message.Move;
import dev.holdfast.replication.message.Message.Note;
import dev.holdfast.replication.message.Message.Offer;
import dev.holdfast.replication.message.Message.OnProbation;
import dev.holdfast.replication.message.Message.PreVote;
import dev.holdfast.replication.message.Message.Promise;
import dev.holdfast.replication.message.Message.ReadNote;
import dev.holdfast.replication.message.Message.Serving;
import dev.holdfast.replication.message.Message.ShardLoad;
import dev.holdfast.replication.message.Message.SnapshotPart;
import dev.holdfast.replication.message.Message.SnapshotReceipt;
import dev.holdfast.replication.message.Message.Tail;
import dev.holdfast.replication.message.Message.TimeoutNow;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import java.util.List;

/** Turns a {@link Message} into a frame and back. */
public final class MessageCodec {
  /** The first byte of each frame of this protocol. */
  public static final byte PROTOCOL = 0;

  private static final int HEARTBEAT = 0;
  private static final int NEWS = 1;
  private static final int DOUBT = 2;
  private static final int INVITE = 3;
  private static final int FENCE = 4;
  private static final int PROMISE = 5;
  private static final int APPEND = 6;
  private static final int ACK = 7;
  private static final int GAP = 8;
  private static final int SNAPSHOT_PART = 9;
  private static final int SNAPSHOT_RECEIPT = 10;
  private static final int LOAD = 11;
  private static final int MOVE = 12;
  private static final int HAND_OVER = 13;
  private static final int FETCH = 14;
  private static final int TAIL = 15;
  private static final int FETCH_SNAPSHOT = 16;
  private static final int ON_PROBATION = 17;
  private static final int LAGGING = 18;
  private static final int DEMAND = 19;
  private static final int DONATE = 20;
  private static final int COPY_FROM = 21;
  private static final int COPY_STATUS = 22;
  private static final int READ_NOTE = 23;
  private static final int NOTE = 24;
  private static final int PART_QUERY = 25;
  private static final int PART_MISSING = 26;
  private static final int OFFER = 27;

  private static final Trust[] TRUSTS = Trust.values();

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    var out = message instanceof Append append ? new Encoder(sizeOf(append)) : new Encoder();
    out.tag(PROTOCOL);
    switch (message) {
      case Heartbeat m ->
          out.tag(HEARTBEAT)
              .list(m.serving(), (s, o) -> o.number(s.shard()).number(s.epoch()))
              .number(m.outOfMemoryRun());
      case OnProbation m -> out.tag(ON_PROBATION).number(m.nanosLeft());
      case Load m -> out.tag(LOAD).list(m.shards(), MessageCodec::writeLoad);
      case Demand m -> out.tag(DEMAND).list(m.shards(), MessageCodec::writeLoad);
      case Move m -> {
        m.record().write(out.tag(MOVE));
        out.list(m.voters(), ReplicaId::write);
      }
      case HandOver m -> {
        m.record().write(out.tag(HAND_OVER));
        m.successor().write(out);
      }
      case MetadataUpdate m -> m.record().write(out.tag(NEWS));
      case TimeoutNow m -> m.record().write(out.tag(INVITE));
      case Fence m -> m.record().write(out.tag(FENCE));
      case PreVote m -> {
        m.record().write(out.tag(DOUBT));
        m.end().write(out);
        out.choice(m.trust());
      }
      case Promise m ->
          writeSubject(m, out.tag(PROMISE))
              .number(m.version())
              .number(m.incarnation())
              .list(m.history(), LogPoint::write)
              .choice(m.trust());
      case Fetch m -> m.end().write(writeSubject(m, out.tag(FETCH)));
      case Tail m -> {
        m.previous().write(writeSubject(m, out.tag(TAIL)));
        out.number(m.base()).list(m.entries(), Entry::write);
      }
      case FetchSnapshot m ->
          writeSubject(m, out.tag(FETCH_SNAPSHOT))
              .number(m.to().run())
              .number(m.to().incarnation());
      case Append m -> {
        writeSubject(m, out.tag(APPEND)).number(m.to().run()).number(m.to().incarnation());
        m.previous().write(out);
        out.list(m.entries(), Entry::write);
        out.number(m.committed()).number(m.retainAfter()).number(m.round()).number(m.trustAt());
        out.flag(m.isAwaited());
      }
      case Ack m ->
          writeSubject(m, out.tag(ACK))
              .number(m.incarnation())
              .number(m.position())
              .number(m.round())
              .number(m.mark())
              .choice(m.trust());
      case Donate m -> writeDonate(m, out.tag(DONATE));
      case CopyFrom m -> {
        NodeId donor = m.donor();
        out.tag(COPY_FROM).flag(donor != null);
        if (donor != null) {
          donor.write(out);
        }
        writeDonate(m.request(), out);
      }
      case CopyStatus m ->
          writeSubject(m, out.tag(COPY_STATUS))
              .number(m.incarnation())
              .number(m.through())
              .number(m.takenBytes())
              .choice(m.stage());
      case ReadNote m -> writeSubject(m, out.tag(READ_NOTE));
      case Note m -> {
        Progress progress = m.progress();
        writeSubject(m, out.tag(NOTE)).flag(progress != null);
        if (progress != null) {
          progress.write(out);
        }
      }
      case Offer m -> writeSubject(m, out.tag(OFFER)).number(m.percent()).number(m.cpuPercent());
      case Lagging m -> writeSubject(m, out.tag(LAGGING));
      case AppendRejected m -> writeSubject(m, out.tag(GAP));
      case SnapshotPart m -> {
        writeSubject(m, out.tag(m.isQuery() ? PART_QUERY : SNAPSHOT_PART))
            .number(m.to().run())
            .number(m.to().incarnation());
        out.number(m.transfer()).number(m.sequence()).bytes(m.rows());
        LogPoint last = m.last();
        out.flag(m.isOnCredit()).flag(last != null);
        if (last != null) {
          last.write(out);
        }
      }
      case SnapshotReceipt m ->
          writeSubject(m, out.tag(m.isMissing() ? PART_MISSING : SNAPSHOT_RECEIPT))
              .number(m.transfer())
              .number(m.sequence());
    }
    return out.toBytes();
  }

  /** Throws {@link MalformedException} at anything that {@link #encode} could not have made. */
  public static Message decode(byte[] frame) {
    var in = new Decoder(frame);
    if (in.tag() != PROTOCOL) {
      throw new MalformedException("not a replication frame");
    }
    Message message = read(in);
    in.expectEnd();
    return message;
  }

  public static boolean isHeartbeat(byte[] frame) {
    return frame.length > 1 && frame[0] == PROTOCOL && frame[1] == HEARTBEAT;
  }

  private static Message read(Decoder in) {
    int tag = in.tag();
    return switch (tag) {
      case HEARTBEAT ->
          new Heartbeat(in.list(_ -> new Serving(in.count(), in.number())), in.number());
      case ON_PROBATION -> new OnProbation(in.number());
      case LOAD -> new Load(in.list(MessageCodec::readLoad));
      case DEMAND -> new Demand(in.list(MessageCodec::readLoad));
      case MOVE -> new Move(ShardMetadata.read(in), in.list(ReplicaId::read));
      case HAND_OVER -> new HandOver(ShardMetadata.read(in), NodeId.read(in));
      case NEWS -> new MetadataUpdate(ShardMetadata.read(in));
      case DOUBT -> new PreVote(ShardMetadata.read(in), LogPoint.read(in), in.choice(TRUSTS));
      case INVITE -> new TimeoutNow(ShardMetadata.read(in));
      case FENCE -> new Fence(ShardMetadata.read(in));
      case PROMISE ->
          new Promise(
              in.count(),
              in.number(),
              in.number(),
              in.number(),
              readHistory(in),
              in.choice(TRUSTS));
      case FETCH -> new Fetch(in.count(), in.number(), LogPoint.read(in));
      case TAIL ->
          new Tail(in.count(), in.number(), LogPoint.read(in), in.number(), in.list(Entry::read));
      case FETCH_SNAPSHOT ->
          new FetchSnapshot(in.count(), in.number(), new Addressee(in.number(), in.number()));
      case APPEND ->
          new Append(
              in.count(),
              in.number(),
              new Addressee(in.number(), in.number()),
              LogPoint.read(in),
              in.list(Entry::read),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.flag());
      case ACK ->
          new Ack(
              in.count(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.choice(TRUSTS));
      case DONATE -> readDonate(in);
      case COPY_FROM -> new CopyFrom(in.flag() ? NodeId.read(in) : null, readDonate(in));
      case COPY_STATUS ->
          new CopyStatus(
              in.count(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.choice(CopyStatus.Stage.values()));
      case READ_NOTE -> new ReadNote(in.count(), in.number());
      case NOTE -> new Note(in.count(), in.number(), in.flag() ? Progress.read(in) : null);
      case OFFER -> new Offer(in.count(), in.number(), in.count(), in.count());
      case LAGGING -> new Lagging(in.count(), in.number());
      case GAP -> new AppendRejected(in.count(), in.number());
      case SNAPSHOT_PART, PART_QUERY ->
          new SnapshotPart(
              in.count(),
              in.number(),
              new Addressee(in.number(), in.number()),
              in.number(),
              in.number(),
              in.bytes(),
              in.flag(),
              in.flag() ? LogPoint.read(in) : null,
              tag == PART_QUERY);
      case SNAPSHOT_RECEIPT, PART_MISSING ->
          new SnapshotReceipt(
              in.count(), in.number(), in.number(), in.number(), tag == PART_MISSING);
      default -> throw new MalformedException("unknown kind of replication message");
    };
  }

  private static void writeDonate(Donate m, Encoder out) {
    writeSubject(m, out).number(m.to().run()).number(m.to().incarnation());
    out.number(m.through()).flag(m.isUrgent());
  }

  private static Donate readDonate(Decoder in) {
    return new Donate(
        in.count(), in.number(), new Addressee(in.number(), in.number()), in.number(), in.flag());
  }

  private static void writeLoad(ShardLoad load, Encoder out) {
    out.number(load.shard()).number(load.writesPerSecond());
  }

  private static ShardLoad readLoad(Decoder in) {
    return new ShardLoad(in.count(), in.number());
  }

  private static List<LogPoint> readHistory(Decoder in) {
    List<LogPoint> history = in.list(LogPoint::read);
    if (history.isEmpty()) {
      throw new MalformedException("a log's history has at least its end");
    }
    return history;
  }

  /** If it is exact, the entries are copied only once. */
  private static int sizeOf(Append m) {
    return Entry.encodedBytes(
        m.entries(),
        PROTOCOL,
        APPEND,
        m.shard(),
        m.epoch(),
        m.to().run(),
        m.to().incarnation(),
        m.previous().epoch(),
        m.previous().position(),
        m.committed(),
        m.retainAfter(),
        m.round(),
        m.trustAt(),
        m.isAwaited() ? 1 : 0);
  }

  private static Encoder writeSubject(Message.AboutShard message, Encoder out) {
    return out.number(message.shard()).number(message.epoch());
  }
}
