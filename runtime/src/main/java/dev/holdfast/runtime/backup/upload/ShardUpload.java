package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.OwnedLog;
import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Span;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.Origin;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How far the backup has got with one ownership's log. For the loop only. */
final class ShardUpload {
  /**
   * Replicas keep all that the logged ledger does not cover, so more than this is noted at once.
   */
  private static final long UNRECORDED_BYTES_MAX = 64 << 10;

  /** Reading a span costs a restore about as much as this many bytes of entries. */
  private static final long SPAN_BYTES = 1 << 10;

  private final Uploader uploader;
  private final Ownership ownership;
  private final OwnedLog log;
  private final DatedShard dated;
  private final int shard;
  private final long timeline;
  private final long ordinal;
  private final Notice beginning;

  /** It can vouch for the shard only once it has uploaded all that it inherited. */
  private final long inheritedEnd;

  private @Nullable Ledger recorded;

  /** Its backup is 0 until the node has read the marker. */
  private Ledger ledger = new Ledger(0, 0, 0, 0, null, 0, 0, 0);

  private long target;
  private long breaks;
  private long unrecordedBytes;
  private boolean isActive;
  private boolean isAnnounced;
  private boolean isClaimed;
  private boolean hasNewClaim;
  private boolean isFenced;

  /** What one file has of this shard. */
  record Portion(
      ShardUpload of,
      LogFile.@Nullable Filled span,
      long cursor,
      long bytes,
      List<Notice> notices) {}

  ShardUpload(
      Uploader uploader,
      Ownership ownership,
      OwnedLog log,
      DatedShard dated,
      Head head,
      long timeline) {
    this.uploader = uploader;
    this.ownership = ownership;
    this.log = log;
    this.dated = dated;
    this.timeline = timeline;
    shard = ownership.shard();
    ordinal = Origin.of(head).ordinalOf(ownership);
    beginning = new Notice(shard, ownership.epoch(), uploader.clock().now());
    inheritedEnd = log.end();
    target = inheritedEnd;
    recorded = head.record(Layout.BACKUP_LEDGER).map(Ledger::read).orElse(null);
  }

  /** Goes on from the shard's ledger if that is this backup's, and otherwise starts afresh. */
  void begin(long backup, long nowMillis) {
    long start = log.base();
    if (recorded == null || recorded.backup() != backup || recorded.timeline() != timeline) {
      Base empty = start == 0 ? new Base(beginning.epoch(), 0, nowMillis, 0, 0) : null;
      ledger =
          new Ledger(backup, timeline, start, start, empty, empty == null ? 0 : nowMillis, 0, 0);
    } else {
      ledger = recorded.cursor() >= start ? recorded : recorded.brokenUpTo(start);
    }
    breaks++;
    isAnnounced = false;
    isClaimed = false;
    hasNewClaim = true;
    log.keepAfter(ledger.cursor());
    stir();
  }

  int shard() {
    return shard;
  }

  Ledger ledger() {
    return ledger;
  }

  Notice beginning() {
    return beginning;
  }

  /** Counts the times at which a base under way became useless. */
  long breaks() {
    return breaks;
  }

  boolean isAnnounced() {
    return isAnnounced;
  }

  boolean isFenced() {
    return isFenced;
  }

  void stir() {
    if (!isActive && !isFenced) {
      isActive = true;
      uploader.activate(this);
    }
  }

  /** Returns true, and costs nothing until it is stirred, if it has nothing to upload. */
  boolean rests() {
    isActive = !isFenced && (hasNewClaim || ledger.cursor() < log.end());
    return !isActive;
  }

  void fence() {
    isFenced = true;
    uploader.release(this, isClaimed);
  }

  /** All that the log has now is dated up to the cut. */
  void onCut() {
    target = log.end();
  }

  boolean hasAppliedCut() {
    return ownership.applied() >= target;
  }

  /** Takes the next applied entries. It may answer inline. */
  void collect(long bytesMax, Consumer<Portion> done) {
    if (ledger.cursor() < log.base()) {
      ledger = ledger.brokenUpTo(ownership.applied());
      breaks++;
      hasNewClaim = true;
      log.keepAfter(ledger.cursor());
    }
    log.read(ledger.cursor(), bytesMax, entries -> done.accept(portionOf(entries)));
  }

  boolean reachesCutWith(@Nullable Portion portion) {
    return (portion == null ? ledger.cursor() : portion.cursor) >= target;
  }

  /** Returns what a file that has this portion must claim, if anything. */
  @Nullable Claim claimWith(@Nullable Portion portion, long fileMillis, boolean isRoll) {
    Ledger then = portion == null ? ledger : after(portion, fileMillis);
    if (then.cursor() < inheritedEnd || !(hasNewClaim || isRoll)) {
      return null;
    }
    hasNewClaim = false;
    isClaimed = true;
    return new Claim(
        shard,
        timeline,
        beginning.epoch(),
        ordinal,
        then.saved(),
        then.base(),
        then.changedMillis(),
        then.wholeSinceMillis());
  }

  void onUploaded(Portion portion, long fileMillis) {
    isAnnounced = true;
    dated.onUploaded(portion.notices);
    ledger = after(portion, fileMillis);
    unrecordedBytes += portion.bytes;
  }

  void onBased(Base base, Ledger atStart) {
    ledger = ledger.basedOn(base, atStart);
    hasNewClaim = true;
    stir();
  }

  boolean needsBase(long nowMillis, BackupSettings settings) {
    Base base = ledger.base();
    if (base == null || ledger.isBroken()) {
      return true;
    }
    long changed = ledger.changedMillis();
    boolean isLong =
        ledger.loggedBytes() > Math.max(settings.rebaseBytes(), 2 * base.bytes())
            && nowMillis - base.millis() >= settings.rebaseMillis();
    return isLong || (changed > 0 && nowMillis - changed > settings.changedMillisMax(base.bytes()));
  }

  boolean isRecorded() {
    return ledger.equals(recorded);
  }

  /** Whether a successor that had only the logged ledger would repeat much work. */
  boolean isRecordUrgent() {
    return recorded == null
        || recorded.backup() != ledger.backup()
        || !Objects.equals(recorded.base(), ledger.base())
        || unrecordedBytes > UNRECORDED_BYTES_MAX;
  }

  /** Logs the ledger. If nothing else is new, it covers its own entry, so the shard then rests. */
  void record() {
    if (!isFenced && !isRecorded()) {
      ledger = ledger.cursor() == log.end() ? ledger.passing(log.end() + 1) : ledger;
      recorded = ledger;
      Changes entry = recorded.toEntry();
      dated.forgetUploaded(entry);
      log.appendBare(entry.toBytes());
      log.keepAfter(ledger.cursor());
      unrecordedBytes = 0;
    }
  }

  private Portion portionOf(List<Entry> entries) {
    int from = 0;
    int to = entries.size();
    while (from < to && Stamps.isVoid(entries.get(from).changes())) {
      from++;
    }
    while (from < to && Stamps.isVoid(entries.get(to - 1).changes())) {
      to--;
    }
    List<byte[]> kept = entries.subList(from, to).stream().map(Entry::changes).toList();
    var span = new Span(shard, timeline, ledger.saved(), ledger.cursor() + 1 + from, kept.size());
    return new Portion(
        this,
        kept.isEmpty() ? null : new LogFile.Filled(span, kept),
        ledger.cursor() + entries.size(),
        kept.stream().mapToLong(entry -> entry.length).sum(),
        dated.takeUnsent());
  }

  private Ledger after(Portion portion, long fileMillis) {
    Ledger saved =
        portion.span == null
            ? ledger
            : ledger.saving(portion.span.span().last(), portion.bytes + SPAN_BYTES, fileMillis);
    return saved.passing(Math.max(saved.cursor(), portion.cursor));
  }
}
