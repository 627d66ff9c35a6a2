package dev.holdfast.replication.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.replication.recovery.LogRecord;
import dev.holdfast.replication.recovery.Progress;
import dev.holdfast.replication.recovery.Trust;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Round trips, and mutation fuzzing, of all that this module reads from a socket or a disk. */
class DecodersTest {
  private static final Peer PEER = new Peer(new NodeId("n1"), -7, 3);
  private static final ShardMetadata RECORD =
      ShardMetadata.initial(5, List.of(PEER.replica())).claimedBy(PEER);
  private static final byte[] CHANGES =
      new Changes()
          .put(new byte[] {1}, new byte[] {2, 3})
          .delete(new byte[] {4})
          .deleteRange(new byte[] {5}, new byte[] {6})
          .toBytes();
  private static final List<Entry> ENTRIES = List.of(new Entry(2, CHANGES));
  private static final LogPoint POINT = new LogPoint(2, 300);
  private static final Message.Addressee TO = new Message.Addressee(3, 9);

  private static final List<Message> MESSAGES =
      List.of(
          new Message.Heartbeat(List.of(new Message.Serving(5, 2)), 3),
          new Message.Load(List.of(new Message.ShardLoad(5, 20_000))),
          new Message.Move(RECORD, RECORD.voters()),
          new Message.HandOver(RECORD, PEER.node()),
          new Message.MetadataUpdate(RECORD),
          new Message.OnProbation(10_000_000_000L),
          new Message.Offer(3, 7, 80, 90),
          new Message.PreVote(RECORD, POINT, Trust.UNPROVEN),
          new Message.TimeoutNow(RECORD),
          new Message.Fence(RECORD),
          new Message.Promise(5, 2, 7, 9, List.of(POINT), Trust.LOST),
          new Message.Append(5, 2, TO, POINT, ENTRIES, 290, 280, 7, 100, true),
          new Message.Ack(5, 2, 9, 301, 7, 300, Trust.TRUSTED),
          new Message.Fetch(5, 2, POINT),
          new Message.Tail(5, 2, POINT, 3, ENTRIES),
          new Message.FetchSnapshot(5, 2, new Message.Addressee(7, 1)),
          new Message.Donate(5, 2, TO, 9, true),
          new Message.CopyFrom(null, new Message.Donate(5, 2, TO, 9, false)),
          new Message.CopyFrom(new NodeId("n2"), new Message.Donate(5, 2, TO, 9, false)),
          new Message.ReadNote(5, 2),
          new Message.Note(5, 2, null),
          new Message.Note(5, 2, new Progress(new Peer(new NodeId("a"), 7, 3), 4096)),
          new Message.CopyStatus(5, 2, 1, 9, 4096, Message.CopyStatus.Stage.TAKING),
          new Message.AppendRejected(5, 2),
          new Message.Lagging(5, 2),
          new Message.SnapshotPart(5, 2, TO, 11, 4, CHANGES, true, POINT, false),
          new Message.SnapshotPart(5, 2, TO, 11, 4, new byte[0], true, POINT, true),
          new Message.SnapshotReceipt(5, 2, 11, 4, true),
          new Message.SnapshotReceipt(5, 2, 11, 4, false));

  private static final List<LogRecord> RECORDS =
      List.of(
          new LogRecord.Appended(5, 300, ENTRIES),
          new LogRecord.Truncated(5, 300),
          new LogRecord.TrustChanged(5, Trust.LOST),
          new LogRecord.Installed(5, 300),
          new LogRecord.Dropped(5),
          new LogRecord.RecordSeen(RECORD),
          new LogRecord.RosterSeen(List.of(new Member(PEER.replica(), "z", Member.State.BARRED))));

  @Test
  void messagesSurviveARoundTripAndTheirMutantsAreRefusedCleanly() {
    for (Message message : MESSAGES) {
      byte[] frame = MessageCodec.encode(message);
      assertThat(MessageCodec.decode(frame)).usingRecursiveComparison().isEqualTo(message);
      fuzz(frame, MessageCodec::decode);
    }
  }

  @Test
  void logRecordsSurviveARoundTripAndTheirMutantsAreRefusedCleanly() {
    for (LogRecord record : RECORDS) {
      assertThat(LogRecord.decode(record.encode())).usingRecursiveComparison().isEqualTo(record);
      fuzz(record.encode(), LogRecord::decode);
    }
  }

  @Test
  void changesSurviveARoundTripAndTheirMutantsAreRefusedCleanly() {
    assertThat(rewrite(CHANGES)).isEqualTo(CHANGES);
    fuzz(CHANGES, DecodersTest::rewrite);
  }

  private static byte[] rewrite(byte[] changes) {
    var copy = new Changes();
    Changes.read(
        changes,
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            copy.put(key, value);
          }

          @Override
          public void delete(byte[] key) {
            copy.delete(key);
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            copy.deleteRange(from, to);
          }
        });
    return copy.toBytes();
  }

  /** Any exception but {@link MalformedException} fails the test. */
  private static void fuzz(byte[] valid, Consumer<byte[]> decoder) {
    var random = new Random(valid.length);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      int length = random.nextBoolean() ? valid.length : random.nextInt(1, valid.length + 8);
      byte[] mutant = Arrays.copyOf(valid, length);
      for (int flips = random.nextInt(5); flips > 0; flips--) {
        mutant[random.nextInt(length)] = (byte) (random.nextBoolean() ? 0xFF : random.nextInt());
      }
      try {
        decoder.accept(mutant);
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
