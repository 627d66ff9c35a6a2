package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.OwnedLog;
import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.log.Entry;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.wire.Encoder;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far the backup has got with one ownership's log. For the loop only. */
final class ShardUpload {
  /**
   * The shard keeps all that the logged ledger does not cover, so more than this is noted at once.
   */
  private static final long UNRECORDED_BYTES_MAX = 64 << 10;

  /** Reading a span costs a restore about as much as this many bytes of entries. */
  private static final long SPAN_BYTES = 1 << 10;

  private final Uploader uploader;
  private final Ownership ownership;
  private final OwnedLog log;
  private final DatedShard dated;
  private final Backlog backlog;
  private final int shard;
  private final long timeline;
  private final long ordinal;
  private final boolean isRestored;
  private final Notice beginning;

  /** It can vouch for the shard only once it has uploaded all that it inherited. */
  private final long inheritedEnd;

  private @Nullable Ledger recorded;

  /** Its backup is 0 until some owner has read a marker. */
  private Ledger ledger;

  private long target;
  private long breaks;
  private long unrecordedBytes;
  private boolean isActive;
  private boolean isAnnounced;
  private boolean isClaimed;
  private boolean hasNewClaim;
  private boolean isFenced;

  /**
   * What one file has of this shard's entries.
   *
   * @param breaks it is worth nothing once the shard has more
   * @param keptBytes what it takes off the backlog
   */
  record Portion(
      ShardUpload of,
      long breaks,
      LogFile.@Nullable Filled span,
      long cursor,
      long bytes,
      long keptBytes) {}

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
    isRestored = !Origin.of(head).backup().isEmpty();
    beginning = new Notice(shard, ownership.epoch(), uploader.clock().now());
    inheritedEnd = log.end();
    target = inheritedEnd;
    backlog = new Backlog(head);
    recorded = head.record(Layout.BACKUP_LEDGER).map(Ledger::read).orElse(null);
    if (recorded != null && recorded.timeline() == timeline) {
      ledger = recorded;
    } else if (log.isBlank()) {
      long millis = beginning.sinceMillis();
      var empty = new Base(beginning.epoch(), 0, millis, 0, 0);
      ledger = new Ledger(0, timeline, 0, inheritedEnd, empty, millis, 0, 0);
    } else {
      // What a restore or a conversion has logged is not dated, so only a base can have it.
      ledger = Ledger.lackingUpTo(0, timeline, inheritedEnd);
      backlog.onUploaded(backlog.unsentBytes());
    }
  }

  /** Goes on from the shard's ledger unless that is another backup's. */
  void begin(long backup) {
    if (ledger.backup() == 0) {
      ledger = ledger.in(backup);
    } else if (ledger.backup() != backup) {
      skipTo(Ledger.lackingUpTo(backup, timeline, ownership.applied()));
    }
    breaks++;
    isAnnounced = false;
    isClaimed = false;
    hasNewClaim = true;
    retain();
    stir();
  }

  /** From now on, entries wait in the shard's own rows. */
  void keepBacklog() {
    if (!backlog.isKept()) {
      backlog.beginAfter(log.end());
      log();
    }
  }

  /**
   * After an outage, any one shard must be able to tell its owner the era. And an idle one's doubt
   * must not keep later dates refused.
   */
  void renewStamp() {
    if (!isFenced && dated.isOutdated()) {
      ownership.appendLingering(new byte[0]);
    }
  }

  /** Returns what to log in place of the next entry. */
  byte[] wrap(byte[] entry) {
    long before = backlog.unsentBytes();
    byte[] wrapped = backlog.wrap(log.end() + 1, entry);
    uploader.shards().countBacklog(backlog.unsentBytes() - before);
    return wrapped;
  }

  long backlogBytes() {
    return backlog.unsentBytes();
  }

  /** Leaves a gap, which the next base ends. */
  void giveUpBacklog() {
    skipTo(ledger.brokenUpTo(ownership.applied()));
    record();
  }

  /** The place lacks the base of that time, or an entry after it. */
  void onHole(long baseMillis) {
    Base base = ledger.base();
    if (base != null && base.millis() == baseMillis && !ledger.isBroken()) {
      ledger = ledger.broken();
      hasNewClaim = true;
      stir();
    }
  }

  int shard() {
    return shard;
  }

  Ownership ownership() {
    return ownership;
  }

  Ledger ledger() {
    return ledger;
  }

  Notice beginning() {
    return beginning;
  }

  /** Counts the times at which a base or a portion under way became useless. */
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
      uploader.shards().activate(this);
    }
  }

  /** Returns true, and costs nothing until it is stirred, if it has nothing to upload. */
  boolean rests() {
    isActive = !isFenced && (hasNewClaim || ledger.cursor() < log.end());
    return !isActive;
  }

  void fence() {
    isFenced = true;
    breaks++;
    uploader.release(this, isClaimed);
  }

  /** All that the log has now is dated up to the cut. */
  void onCut() {
    target = log.end();
  }

  boolean hasAppliedCut() {
    return ownership.applied() >= target;
  }

  /** Whether its next entries are in the {@link Backlog}, and not only in the retained log. */
  boolean isKept() {
    return ledger.cursor() >= backlog.after();
  }

  /** Returns what reads its next applied entries from the store, on any thread. */
  BiFunction<StoreReader, Long, Portion> reader() {
    Ledger from = ledger;
    long breaksThen = breaks;
    long through = ownership.applied();
    return (store, bytesMax) -> {
      Backlog.Stretch next =
          through <= from.cursor()
              ? new Backlog.Stretch(List.of(), 0)
              : Backlog.read(store, shard, from.cursor(), through, bytesMax);
      return portionOf(from, breaksThen, next);
    };
  }

  /** Takes the next applied entries from the retained log. It may answer inline. */
  void collect(long bytesMax, Consumer<Portion> done) {
    if (ledger.cursor() < log.base()) {
      giveUpBacklog();
    }
    Ledger from = ledger;
    long breaksThen = breaks;
    long count = Math.max(0, backlog.after() - from.cursor());
    log.read(
        from.cursor(),
        bytesMax,
        entries -> {
          List<byte[]> unkept = entries.stream().limit(count).map(Entry::changes).toList();
          done.accept(portionOf(from, breaksThen, new Backlog.Stretch(unkept, 0)));
        });
  }

  /** Returns the portion if it still counts, and otherwise one with no entries. */
  Portion current(@Nullable Portion portion) {
    return portion != null && portion.breaks == breaks
        ? portion
        : new Portion(this, breaks, null, ledger.cursor(), 0, 0);
  }

  boolean reachesCutWith(Portion portion) {
    return portion.cursor >= target;
  }

  /** Returns the notices that the next file must have. */
  List<Notice> takeNotices() {
    List<Notice> heard = dated.takeUnsent();
    return isAnnounced || heard.contains(beginning)
        ? heard
        : Stream.concat(heard.stream(), Stream.of(beginning)).toList();
  }

  /** Returns what a file that has this portion must claim, if anything. */
  @Nullable Claim claimWith(Portion portion, long fileMillis, boolean isRoll) {
    Ledger then = after(portion, fileMillis);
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
    dated.onUploaded();
    if (portion.breaks == breaks) {
      ledger = after(portion, fileMillis);
      unrecordedBytes += portion.bytes;
      takeOffBacklog(portion.keptBytes);
    }
  }

  void onBased(Base base, Ledger atStart) {
    ledger = ledger.basedOn(base, atStart);
    hasNewClaim = true;
    stir();
  }

  boolean needsBase(long nowMillis, BackupSettings settings) {
    Base base = ledger.base();
    // The last release uploaded a restore's rows as entries, and could leave some out.
    if (base == null || ledger.isBroken() || (isRestored && base.parts() == 0)) {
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

  void record() {
    if (!isFenced && !isRecorded()) {
      log();
    }
  }

  /** Logs the ledger. If nothing else is new, it covers its own entry, so the shard then rests. */
  void log() {
    ledger = ledger.cursor() == log.end() ? ledger.passing(log.end() + 1) : ledger;
    recorded = ledger;
    Changes entry = recorded.toEntry();
    dated.forgetUploaded(entry);
    if (backlog.isKept()) {
      backlog.release(ledger.cursor(), entry);
      entry.put(
          Layout.BACKUP_VERDICT.bytes(), uploader.watch().verdict().write(new Encoder()).toBytes());
    }
    log.appendBare(entry.toBytes());
    retain();
    unrecordedBytes = 0;
  }

  private void retain() {
    log.keepAfter(isKept() ? Long.MAX_VALUE : ledger.cursor());
  }

  private void skipTo(Ledger lacking) {
    ledger = lacking.passing(Math.max(lacking.cursor(), ledger.cursor()));
    breaks++;
    hasNewClaim = true;
    takeOffBacklog(backlog.unsentBytes());
    stir();
  }

  private void takeOffBacklog(long bytes) {
    long before = backlog.unsentBytes();
    backlog.onUploaded(bytes);
    if (!isFenced) {
      uploader.shards().countBacklog(backlog.unsentBytes() - before);
    }
  }

  /** It uses only final fields, so any thread may call it. */
  private Portion portionOf(Ledger start, long breaksThen, Backlog.Stretch next) {
    List<byte[]> entries = next.entries();
    int from = 0;
    int to = entries.size();
    while (from < to && Stamps.isVoid(entries.get(from))) {
      from++;
    }
    while (from < to && Stamps.isVoid(entries.get(to - 1))) {
      to--;
    }
    List<byte[]> sent = entries.subList(from, to);
    var span = new Span(shard, timeline, start.saved(), start.cursor() + 1 + from, sent.size());
    return new Portion(
        this,
        breaksThen,
        sent.isEmpty() ? null : new LogFile.Filled(span, sent),
        start.cursor() + entries.size(),
        sent.stream().mapToLong(entry -> entry.length).sum(),
        next.bytes());
  }

  private Ledger after(Portion portion, long fileMillis) {
    Ledger saved =
        portion.span == null
            ? ledger
            : ledger.saving(portion.span.span().last(), portion.bytes + SPAN_BYTES, fileMillis);
    return saved.passing(Math.max(saved.cursor(), portion.cursor));
  }
}
