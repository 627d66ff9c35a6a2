package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Claim;
import dev.holdfast.runtime.backup.file.DamagedFileException;
import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Notice;
import dev.holdfast.runtime.backup.file.Reached;
import dev.holdfast.runtime.backup.file.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the headers of a backup's files say, for one stretch of time. */
public final class Catalog {
  private static final int HEADERS_AHEAD = 64;
  private static final int ENDED_LOOKS = 50;

  private final Archive archive;
  private final List<? extends ShardChain> chains;
  private final Consumer<LogName> onNewFile;
  private final OldClaims oldClaims;
  private final List<Flaw> flaws = new ArrayList<>();
  private final Map<LogName, LogFile.Header> headers = new LinkedHashMap<>();
  private int newestFormat;
  private final Map<String, RunReader> readers = new HashMap<>();
  private final Map<String, LogName> lastRead = new HashMap<>();

  /** The runs whose last file is empty, and so may yet get a later frontier. */
  private final Set<String> overwritable = new HashSet<>();

  private final Set<String> unwritten = new HashSet<>();
  private final Set<String> ended = new HashSet<>();
  private final Set<LogName> doubted = new HashSet<>();
  private long extensions;
  private long unreadMillis;
  private int runsInUse;
  private boolean isFollowing;
  private boolean hasSkippedRuns;

  /**
   * A file that is missing or damaged.
   *
   * @param millis it has nothing that is dated later
   */
  record Flaw(long millis, String text) {}

  private record Found(@Nullable LogFile file, String damage) {}

  private Catalog(Archive archive, List<? extends ShardChain> chains, Consumer<LogName> onNewFile) {
    this.archive = archive;
    this.chains = chains;
    oldClaims = new OldClaims(archive);
    this.onNewFile = onNewFile;
  }

  /**
   * Reads the headers that bear on the moments between two times.
   *
   * <p>A listing takes time, and may show an effect but miss the earlier notice of its cause's
   * owner. So there is a second one, whose new files count only for their notices.
   */
  public static Catalog read(Archive archive, long fromMillis, long throughMillis)
      throws IOException {
    var catalog =
        new Catalog(
            archive,
            Stream.generate(ShardChain::new).limit(archive.marker().shards()).toList(),
            _ -> {});
    var lastSeen = new HashMap<String, LogName>();
    for (LogName name : catalog.list(fromMillis, throughMillis)) {
      lastSeen.put(name.run(), name);
    }
    catalog.readAll(
        catalog.list(fromMillis, throughMillis),
        name -> lastSeen.containsKey(name.run()) && !name.isAfter(lastSeen.get(name.run())));
    return catalog;
  }

  /** Reads only each run's last roll up to a time, from which {@link #extend} goes on. */
  static Catalog follow(
      Archive archive, long millis, List<? extends ShardChain> chains, Consumer<LogName> onNewFile)
      throws IOException {
    var catalog = new Catalog(archive, chains, onNewFile);
    var rolls = new ArrayList<LogName>();
    archive.readAll(
        archive.runs(),
        HEADERS_AHEAD,
        run ->
            LogName.list(archive.bucket(), run, millis - 2 * LogName.ROLL_MILLIS_MAX, millis)
                .stream()
                .filter(LogName::isRoll)
                .reduce((_, later) -> later),
        (_, roll) -> roll.ifPresent(rolls::add));
    catalog.isFollowing = true;
    catalog.readAll(rolls, _ -> true);
    return catalog;
  }

  /**
   * Reads on, as far as the files of one time, and returns whether there are later ones. It forgets
   * the headers. A run that has had no file since long before {@code fromMillis} is seldom looked
   * at.
   */
  boolean extend(long fromMillis, long throughMillis) throws IOException {
    long earliest = fromMillis - 2 * LogName.ROLL_MILLIS_MAX;
    if (++extensions % ENDED_LOOKS == 0) {
      ended.clear();
    }
    var names = new ArrayList<LogName>();
    var later = new ArrayList<LogName>();
    hasSkippedRuns = !ended.isEmpty();
    List<String> runs = archive.runs().stream().filter(run -> !ended.contains(run)).toList();
    runsInUse = runs.size();
    isFollowing = true;
    headers.clear();
    var pages = new LinkedHashMap<String, List<LogName>>();
    archive.readAll(
        runs,
        HEADERS_AHEAD,
        run -> LogName.page(archive.bucket(), run, earliest, lastRead.get(run)),
        pages::put);
    // A later run's claims would make the files that an earlier one has on its next page a gap.
    long listedMillis =
        pages.values().stream()
            .filter(page -> page.size() >= Bucket.PAGE)
            .mapToLong(page -> page.getLast().millis())
            .reduce(throughMillis, Math::min);
    pages.forEach((run, page) -> {
      LogName last = lastRead.get(run);
      if (page.isEmpty() && (last == null ? !unwritten.add(run) : last.millis() < earliest)) {
        ended.add(run);
      } else if (overwritable.contains(run) && last != null) {
        names.add(last);
      }
      for (LogName name : page) {
        // A folder's listing may miss a file that appears during it, and show the next.
        boolean isDoubtful =
            last != null && name.number() != last.number() + 1 && doubted.add(name);
        if (isDoubtful || name.millis() > listedMillis) {
          later.add(name);
          break;
        }
        names.add(name);
        last = name;
      }
      if (page.size() >= Bucket.PAGE) {
        later.add(page.getLast());
      }
    });
    readAll(names, _ -> true);
    flaws.clear();
    unreadMillis = later.stream().mapToLong(LogName::millis).min().orElse(0);
    return !later.isEmpty();
  }

  /** Has the next {@link #extend} look at every run, and returns whether the last did not. */
  boolean recallSkippedRuns() {
    ended.clear();
    return hasSkippedRuns;
  }

  /** Returns the time of the first file that the last {@link #extend} has left, or 0. */
  long unreadMillis() {
    return unreadMillis;
  }

  /** Returns how many runs the last {@link #extend} has listed. */
  int runsInUse() {
    return runsInUse;
  }

  /** Returns the runs that vouch for a moment, or for a later one. */
  List<String> runsReaching(long millis) {
    return readers.entrySet().stream()
        .filter(it -> it.getValue().frontierMillis() >= millis)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns the last file of each of those runs, if it has had no roll since one was missing. */
  List<LogName> unrolledSince(long millis) {
    return runsReaching(millis).stream()
        .filter(run -> !Objects.requireNonNull(readers.get(run)).knowsAllClaims())
        .map(lastRead::get)
        .toList();
  }

  /** Returns what is known of a shard. */
  public ShardChain chainOf(int shard) {
    return chains.get(shard);
  }

  List<Flaw> flaws() {
    return flaws;
  }

  /** Says why files after a moment are gone, or may be, given what {@link Reached} had named. */
  Optional<Flaw> lossAfter(long millis, long reachedMillis) {
    if (millis < reachedMillis && reachedMillis > Reached.NOTHING_YET) {
      String text = "it once reached " + Moments.textOf(reachedMillis) + ", and files are gone";
      return Optional.of(new Flaw(reachedMillis, text));
    } else if (reachedMillis == 0 && newestFormat >= Reached.FIRST_FORMAT) {
      String text = Reached.NAME + " is missing or damaged, so the newest files may be too";
      return Optional.of(new Flaw(Moments.ENDLESS, text));
    }
    return Optional.empty();
  }

  Map<LogName, LogFile.Header> headers() {
    return headers;
  }

  /** Returns the newest moment up to {@code millis} that all these shards have. */
  long newestUpTo(long millis, List<Integer> shards) {
    long moment = millis;
    int agreeing = 0;
    for (int i = 0; agreeing < shards.size() && moment != ShardChain.NONE; i++) {
      long own = chainOf(shards.get(i % shards.size())).newestUpTo(moment);
      agreeing = own == moment ? agreeing + 1 : 1;
      moment = own;
    }
    return moment;
  }

  long claimedThrough(List<Integer> shards) {
    return shards.stream().mapToLong(it -> chainOf(it).claimedThrough()).min().orElseThrow();
  }

  /** The same, but only as far as no later file can show that an owner had been deposed. */
  long provenThrough(List<Integer> shards) {
    return shards.stream()
        .mapToLong(it -> oldClaims.provenThrough(chainOf(it)))
        .min()
        .orElseThrow();
  }

  /** See {@link OldClaims}. */
  void endOvertakenClaims(int shard) throws IOException {
    oldClaims.endOvertaken(
        shard, chainOf(shard), it -> flaws.add(new Flaw(0, String.valueOf(it.getMessage()))));
  }

  /** Goes on as if a file had never been written. */
  void discard(DamagedFileException damage) {
    flaws.add(new Flaw(0, String.valueOf(damage.getMessage())));
    for (int shard = 0; shard < chains.size(); shard++) {
      int own = shard;
      chainOf(shard)
          .discard(
              base ->
                  IntStream.range(0, base.parts())
                      .anyMatch(it -> base.nameOf(archive.marker(), own, it).equals(damage.file())),
              block ->
                  damage.file().contains(block.file().run())
                      && block.file().toString().equals(damage.file()));
    }
  }

  /** Each run's files begin with its last roll before the stretch. */
  private List<LogName> list(long fromMillis, long throughMillis) throws IOException {
    var all = new ArrayList<LogName>();
    long earliest = fromMillis - 2 * LogName.ROLL_MILLIS_MAX;
    archive.readAll(
        archive.runs(),
        HEADERS_AHEAD,
        run -> LogName.list(archive.bucket(), run, earliest, throughMillis),
        (_, names) -> {
          int first = 0;
          for (int i = 0; i < names.size() && names.get(i).millis() <= fromMillis; i++) {
            first = names.get(i).isRoll() ? i : first;
          }
          all.addAll(names.subList(first, names.size()));
        });
    return all;
  }

  private void readAll(List<LogName> names, Predicate<LogName> counts) throws IOException {
    archive.readAll(
        names,
        HEADERS_AHEAD,
        this::find,
        (name, found) -> {
          if (found.file != null) {
            requireKnownShards(found.file);
            found.file.header().notices().forEach(it -> chainOf(it.shard()).add(it));
          }
          if (counts.test(name)) {
            add(name, found);
          }
        });
  }

  private void requireKnownShards(LogFile file) throws IOException {
    int highest =
        Stream.of(
                file.header().notices().stream().mapToInt(Notice::shard),
                file.header().claims().stream().mapToInt(Claim::shard),
                file.blocks().stream().flatMap(it -> it.spans().stream()).mapToInt(Span::shard))
            .flatMapToInt(it -> it)
            .max()
            .orElse(0);
    if (highest >= chains.size()) {
      throw new IOException(
          "the file %s says \"shards %d\", but the backup has a shard %d"
              .formatted(Marker.NAME, chains.size(), highest));
    }
  }

  private Found find(LogName name) throws IOException {
    try {
      return new Found(LogFile.read(archive.bucket(), name, archive.compression()), "");
    } catch (DamagedFileException damage) {
      return new Found(null, String.valueOf(damage.getMessage()));
    }
  }

  private void add(LogName name, Found found) {
    RunReader run = readers.computeIfAbsent(name.run(), it -> new RunReader(it, this::chainOf));
    LogName before = lastRead.put(name.run(), name);
    if (!name.equals(before)) {
      onNewFile.accept(name);
    }
    overwritable.remove(name.run());
    if (found.file != null && found.file.isEmpty()) {
      overwritable.add(name.run());
    }
    if (before != null && !before.equals(name) && name.number() != before.number() + 1) {
      flaws.add(new Flaw(name.millis(), "the file after " + before + " is missing"));
      run.skip();
    }
    if (found.file == null) {
      flaws.add(new Flaw(name.millis(), found.damage));
      run.skip();
    } else {
      if (!isFollowing) {
        headers.put(name, found.file.header());
        newestFormat = Math.max(newestFormat, found.file.header().format());
        oldClaims.add(found.file);
      }
      run.add(found.file);
    }
  }
}
