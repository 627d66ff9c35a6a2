package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Dates the entries of one ownership, and the messages and receipts that leave it. For the loop
 * only.
 *
 * <p>What comes from an owner that the backup may not know yet leaves a {@link Notice} in this
 * shard's log. So whoever uploads the effect also uploads the word that the cause's shard has a new
 * owner, whose entries a restore must wait for. An owner's first entry has its own notice.
 */
public final class DatedShard {
  private static final byte[] NOTHING = {};

  private final ContinuousBackup node;
  private final int shard;
  private final long epoch;

  /** By the key of its row. A row is deleted once its notice has been uploaded. */
  private final Map<Key, Notice> notices = new TreeMap<>();

  private final List<Notice> unlogged = new ArrayList<>(0);
  private final List<Notice> unsent = new ArrayList<>(0);
  private final List<Notice> sending = new ArrayList<>(0);
  private final List<Notice> uploaded = new ArrayList<>(0);
  private long stampMillis;

  /** An entry was dated while the clocks disagreed, and they have not settled the time since. */
  private boolean isInDoubt;

  private @Nullable ShardUpload upload;

  DatedShard(ContinuousBackup node, Ownership ownership, Head head) {
    this.node = node;
    shard = ownership.shard();
    epoch = ownership.epoch();
    stampMillis = head.record(Layout.BACKUP_CLOCK).map(Decoder::number).orElse(0L);
    isInDoubt = head.record(Layout.BACKUP_CLOCK).filter(Stamps::isInDoubt).isPresent();
    node.clock.beginWith(stampMillis);
    head.recordsUnder(Layout.BACKUP_NOTICES).stream().map(Notice::read).forEach(this::remember);
  }

  /** Returns what a message or a receipt must carry, if anything. */
  public @Nullable Mark mark() {
    if (node.clock.last() == 0 || !node.hasFormat()) {
      return null;
    }
    boolean isKnown = epoch == 1 || (upload != null && upload.isAnnounced());
    return new Mark(node.clock.last(), isKnown ? 0 : epoch);
  }

  /** Call this before anything comes of a message or a receipt from that object. */
  public void hear(Mark mark, ObjectAddress from) {
    node.clock.hear(mark.millis());
    if (mark.unannouncedEpoch() == 0 || upload == null) {
      return;
    }
    var notice = new Notice(node.shardOf(from), mark.unannouncedEpoch(), node.clock.last());
    if (notice.shard() != shard && remember(notice)) {
      unlogged.add(notice);
    }
  }

  /** The ownership is over. */
  public void fence() {
    if (upload != null) {
      upload.fence();
    }
  }

  void uploadBy(ShardUpload upload) {
    this.upload = upload;
    // A successor uploads this too, if this owner has written and never reached the bucket.
    if (epoch > 1 && remember(upload.beginning())) {
      unlogged.add(upload.beginning());
    }
  }

  /** Whether the last stamp is of an earlier era, or has a doubt that has since ended. */
  boolean isOutdated() {
    return Eras.of(stampMillis) < Eras.of(node.clock.now())
        || (isInDoubt && node.clock.isSettled());
  }

  byte[] preface() {
    if (upload != null) {
      upload.stir();
    }
    long millis = node.clock.now();
    boolean wasInDoubt = isInDoubt;
    isInDoubt = wasInDoubt ? !node.clock.isSettled() : node.clock.isDisputed();
    if (millis == stampMillis && isInDoubt == wasInDoubt && unlogged.isEmpty()) {
      return NOTHING;
    }
    stampMillis = millis;
    Changes stamp = Stamps.of(millis, isInDoubt);
    for (Notice notice : unlogged) {
      var row = new Encoder();
      notice.write(row);
      stamp.put(keyOf(notice).bytes(), row.toBytes());
    }
    unlogged.clear();
    return stamp.toBytes();
  }

  /** They are given again until a file that has them has arrived. */
  List<Notice> takeUnsent() {
    sending.addAll(unsent);
    unsent.clear();
    return List.copyOf(sending);
  }

  void onUploaded() {
    unlogged.removeAll(sending);
    uploaded.addAll(sending);
    sending.clear();
  }

  /** Adds to an entry the deletion of the rows that are needed no more. */
  void forgetUploaded(Changes entry) {
    for (Notice notice : uploaded) {
      notices.remove(keyOf(notice));
      entry.delete(keyOf(notice).bytes());
    }
    uploaded.clear();
  }

  private boolean remember(Notice notice) {
    return notices.putIfAbsent(keyOf(notice), notice) == null && unsent.add(notice);
  }

  private static Key keyOf(Notice notice) {
    return Layout.BACKUP_NOTICES.number(notice.shard()).number(notice.epoch());
  }
}
