package dev.holdfast.faults.load;

import static java.util.Objects.requireNonNull;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.Time;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** All the outside parties of one cluster, at work: buyers, watchers and the provider. */
public final class Workload implements Load {
  /**
   * The size of the load.
   *
   * @param rate operations begun each second, whether or not earlier ones have been answered
   * @param hotPercent how many of them go to the hot show
   * @param seasonOperations after this many, the load moves on to new shows
   * @param seatsPerOperation sizes the hot show, and so decides how many holds are refused
   */
  public record Size(
      int rate, int hotPercent, int watchers, int seasonOperations, int seatsPerOperation) {
    long hotSeats() {
      return (long) seasonOperations * seatsPerOperation;
    }
  }

  /** How long service may take to return. It tells "stuck" from "slow", and is no target. */
  public static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

  private static final int OPERATIONS_IN_FLIGHT_MAX = 2000;
  private static final int AUDITORS = 4;

  private final Size size;
  private final Recorder recorder;
  private final Doors doors;
  private final Buyers buyers;
  private final Audience audience;
  private final String prefix = Long.toString(Time.now() / 1000, 36);
  private final List<Season> seasons = new CopyOnWriteArrayList<>();
  private final Map<String, Show> showsByName = new ConcurrentHashMap<>();
  private final AtomicLong answered = new AtomicLong();
  private final Pacer pacer;
  private final Onlookers onlookers;
  private volatile Show aim;

  /** Creates the first shows, and starts the load. */
  public Workload(Size size, List<Door> doors, Provider provider, Recorder recorder) {
    this.size = size;
    this.recorder = recorder;
    this.doors = new Doors(doors, recorder);
    buyers = new Buyers(this.doors);
    audience = new Audience(this.doors, recorder, this::someShow);
    provider.setPolicy(Workload::decide);
    provider.setListener(this::record);
    aim = openSeason().hot();
    audience.admit(size.watchers());
    pacer = new Pacer(size.rate(), OPERATIONS_IN_FLIGHT_MAX, this::operate);
    onlookers = new Onlookers(doors, recorder, this::someShow);
  }

  @Override
  public long answered() {
    return answered.get();
  }

  @Override
  public Target aim(RandomGenerator random) {
    List<Show> shows = seasons.getLast().shows();
    return aimAt(shows.get(random.nextInt(3) == 0 ? 0 : random.nextInt(shows.size())));
  }

  @Override
  public Target aimAtHottest() {
    return aimAt(seasons.getLast().hot());
  }

  @Override
  public Optional<Rush> openRush() {
    Season season = seasons.getLast();
    Show show = season.newRushShow();
    create(show);
    season.shows().add(show);
    return Optional.of(new Rush(show, doors, buyers, size.rate()));
  }

  @Override
  public List<Target> showsWithBriefHolds() {
    return showsByName.values().stream()
        .filter(show -> show.kind() == Show.Kind.BRIEF || show.kind() == Show.Kind.RUSH)
        .map(show -> new Target("show", show.name()))
        .toList();
  }

  @Override
  public boolean isServed(Target target, List<String> nodes) {
    Show show = requireNonNull(showsByName.get(target.name()));
    var attempts =
        doors.all().stream()
            .filter(door -> nodes.contains(door.name()))
            .map(door -> doors.send(door, show.season(), buyers.newHold(show)))
            .toList();
    BooleanSupplier served =
        () -> attempts.stream().anyMatch(sent -> sent.isDone() && Doors.isDefinite(sent.join()));
    Time.await(
        Duration.ofSeconds(1),
        () -> served.getAsBoolean() || attempts.stream().allMatch(CompletableFuture::isDone));
    return served.getAsBoolean();
  }

  @Override
  public Optional<String> missingService() {
    for (Show show : seasons.getLast().shows()) {
      for (Door door : doors.all()) {
        if (!Doors.isDefinite(doors.send(door, show.season(), buyers.newHold(show)).join())) {
          return Optional.of(show.name() + " does not answer through " + door.name());
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public void finish() {
    pacer.stop();
    onlookers.leave();
    audience.keep();
    Time.await(
        RECOVERY_LIMIT.multipliedBy(2),
        () -> pacer.isIdle() && doors.areIdle() && onlookers.areIdle());
    var versions = new ConcurrentHashMap<Show, Integer>();
    try (var auditors = Executors.newFixedThreadPool(AUDITORS)) {
      seasons.stream()
          .map(season -> new Audit(doors, recorder, season))
          .map(audit -> CompletableFuture.supplyAsync(audit::run, auditors))
          .toList()
          .forEach(audit -> versions.putAll(audit.join()));
    }
    audience.dismiss(versions);
  }

  @Override
  public void close() {
    pacer.stop();
    onlookers.close();
    audience.dismiss(Map.of());
    doors.all().forEach(Door::close);
  }

  private Target aimAt(Show show) {
    aim = show;
    return new Target("show", show.name());
  }

  private void operate() {
    if (buyers.visit(someShow()) && answered.incrementAndGet() % size.seasonOperations() == 0) {
      openSeason();
    }
  }

  private synchronized Season openSeason() {
    var season = new Season("%s-%04d".formatted(prefix, seasons.size()), size.hotSeats());
    season.shows().forEach(this::create);
    seasons.add(season);
    return season;
  }

  private void create(Show show) {
    showsByName.put(show.name(), show);
    if (doors
        .insist(show.season(), show.creation(), true, RECOVERY_LIMIT.multipliedBy(3))
        .isEmpty()) {
      throw new IllegalStateException("could not create " + show.name());
    }
  }

  private Show someShow() {
    var random = ThreadLocalRandom.current();
    if (random.nextInt(100) < size.hotPercent()) {
      return seasons.getLast().hot();
    }
    int dice = random.nextInt(100);
    if (dice < 25) {
      return aim;
    }
    // An old season's shows have been evicted, copied and recovered since they were last used.
    return (dice < 28 ? seasons.get(random.nextInt(seasons.size())) : seasons.getLast())
        .otherShow();
  }

  /** Depends on the call alone, so that every attempt at it gets the same answer. */
  private static Verdict decide(String path, String body) {
    int dice = Math.floorMod((body.hashCode() * 0x9E3779B1) >> 8, 1000);
    if (body.contains("-rush\"")) {
      // A few holds expire, and the answers to the rest are on their way when a fault strikes.
      return Verdict.of(
          path, dice % 4 > 0, dice >= 950 ? Rush.HOLD_TIME.toMillis() + dice : dice / 10);
    }
    int delayMillisMax = body.contains("-brief\"") ? 2 * Show.BRIEF_HOLD_MILLIS : 10;
    return Verdict.of(path, dice % 2 == 0, (long) dice * delayMillisMax / 1000);
  }

  /** Leaves out calls about other people's shows, so that another load can share the provider. */
  private void record(Payment payment) {
    try {
      JsonNode body = Json.parse(payment.request());
      Show show = showsByName.get(body.path("show").asString());
      if (show != null) {
        recorder.record(show.season().name(), payment);
        if (payment.status() == 200) {
          show.settleCall(Math.max(0, body.path("version").asInt()));
        }
      }
    } catch (JacksonException garbled) {
      recorder.record(aim.season().name(), payment);
    }
  }
}
