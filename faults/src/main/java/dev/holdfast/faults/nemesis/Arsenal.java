package dev.holdfast.faults.nemesis;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.holdfast.faults.Time;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Folders;
import dev.holdfast.faults.cluster.Member;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.cluster.Shim.Disk;
import dev.holdfast.faults.cluster.Switchboard.Trouble;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Inflicts single faults, and records each. */
final class Arsenal {
  /** What can be wrong with the provider. */
  enum Outage {
    SLOW_PROVIDER,
    FAILING_PROVIDER,
    PROVIDER_DOWN
  }

  private static final Duration LONG_PAUSE = Duration.ofSeconds(15);
  private static final int CLOCK_JUMP_SECONDS_MAX = 600;

  private final Cluster cluster;
  private final @Nullable Shim shim;
  private final Provider provider;
  private final Ward ward;
  private final Recorder recorder;
  private final Silences silences;
  private final RandomGenerator random;
  private String episode = "";
  private volatile int count;

  Arsenal(Scene scene, Ward ward, RandomGenerator random) {
    cluster = scene.cluster();
    shim = scene.shim();
    provider = scene.provider();
    recorder = scene.recorder();
    silences = new Silences(cluster, recorder);
    this.ward = ward;
    this.random = random;
  }

  int count() {
    return count;
  }

  /** Names what the next faults are part of. */
  void begin(String episode) {
    this.episode = episode;
  }

  Wound inflict(Harm harm, Member victim) {
    return inflict(harm, List.of(victim));
  }

  /** Strikes several processes at once, which counts as one fault. */
  Wound inflict(Harm harm, List<? extends Member> victims) {
    victims.forEach(ward::examine);
    return recorded(
        harm,
        victims.stream().map(Member::name).collect(joining(",")),
        () -> {
          if (harm == Harm.KILL || harm == Harm.REBOOT) {
            Member.kill(victims);
          }
          List<Wound> wounds =
              victims.stream()
                  .map(victim -> withSilence(harm, victim, strike(harm, victim)))
                  .toList();
          return () -> wounds.forEach(Wound::close);
        });
  }

  /** Stops a node and starts it with damaged files. Healing gives it a new disk. */
  Wound inflict(Damage damage, Member victim) {
    ward.examine(victim);
    return recorded(
        damage,
        victim.name(),
        () -> {
          victim.kill();
          damage.inflict(victim.data(), random);
          Wound admission = ward.admitDamaged(victim);
          silences.untilBack(victim, victim::start).close();
          // Damage can lie unnoticed, and with another disk's loss it would make a majority.
          return () -> {
            victim.kill();
            Folders.empty(victim.data());
            admission.close();
            silences.untilBack(victim, victim::start).close();
          };
        });
  }

  Wound inflict(Outage outage) {
    return recorded(
        outage,
        Fault.PROVIDER,
        () -> {
          if (outage == Outage.PROVIDER_DOWN) {
            provider.close();
            return provider::open;
          }
          Provider.Policy usual = provider.policy();
          provider.setPolicy((path, body) -> spoil(outage, usual.decide(path, body)));
          return () -> provider.setPolicy(usual);
        });
  }

  /** Cuts a process off from chosen others. */
  Wound cutOff(Member victim, List<? extends Member> strangers) {
    return recorded(Harm.PARTIAL_PARTITION, victim.name(), () -> cut(victim, strangers));
  }

  /** Copies a disk as a crash would leave it, for {@link #restore}. */
  void backUp(Member member) {
    Wound pause = pause(member, Duration.ZERO);
    try (var _ = silences.untilHealed(member.silencedAt(), member, pause)) {
      Folders.copy(member.data(), backup(member));
    }
  }

  /** Kills a process and puts back its disk as it was at {@link #backUp}. */
  Wound restore(Member victim) {
    ward.examine(victim);
    return recorded(
        Harm.OLD_DISK, victim.name(), () -> silences.untilBack(victim, rollBack(victim)));
  }

  private Wound strike(Harm harm, Member victim) {
    BiPredicate<Member, Member> itsLinks = (from, to) -> from == victim || to == victim;
    return switch (harm) {
      case KILL -> victim::start;
      case TERMINATE -> terminate(victim);
      case PAUSE -> pause(victim, Duration.ZERO);
      case LONG_PAUSE -> pause(victim, LONG_PAUSE);
      case REBOOT -> {
        victim.loseRunFolder();
        yield victim::start;
      }
      case EMPTY_DISK -> {
        victim.kill();
        Folders.empty(victim.data());
        yield victim::start;
      }
      case OLD_DISK, OLD_DISK_AND_REBOOT -> {
        backUp(victim);
        Time.sleep(Duration.ofMillis(random.nextInt(300, 1500)));
        Wound wound = rollBack(victim);
        if (harm == Harm.OLD_DISK_AND_REBOOT) {
          victim.loseRunFolder();
        }
        yield wound;
      }
      case PARTITION -> spoil(Trouble.CUT, itsLinks);
      case MUTE -> spoil(Trouble.CUT, (from, _) -> from == victim);
      case DEAFEN -> spoil(Trouble.CUT, (_, to) -> to == victim);
      case PARTIAL_PARTITION -> cut(victim, someOthers(victim));
      case DELAY -> spoil(Trouble.DELAY, itsLinks);
      case LOSS -> spoil(Trouble.LOSS, itsLinks);
      case STALLED_DISK -> setDisk(victim, Disk.STALLED);
      case FULL_DISK -> {
        ward.excuse(victim);
        yield setDisk(victim, Disk.FULL);
      }
      case FAILING_SYNC -> failSync(victim);
      case CLOCK_JUMP -> {
        long seconds =
            random.nextInt(2, CLOCK_JUMP_SECONDS_MAX) * (random.nextBoolean() ? 1L : -1L);
        shim().setClock(victim, Duration.ofSeconds(seconds));
        yield () -> shim().setClock(victim, Duration.ZERO);
      }
    };
  }

  /** A link that is cut one way is dropped, and then neither end hears the other. */
  private Wound withSilence(Harm harm, Member victim, Wound wound) {
    return switch (harm) {
      case KILL, TERMINATE, REBOOT, EMPTY_DISK, OLD_DISK, OLD_DISK_AND_REBOOT ->
          silences.untilBack(victim, wound);
      case PAUSE, LONG_PAUSE -> silences.untilHealed(victim.silencedAt(), victim, wound);
      case PARTITION, MUTE, DEAFEN -> silences.untilHealed(Time.now(), victim, wound);
      case FULL_DISK, FAILING_SYNC -> silences.ifStopped(victim, wound);
      case PARTIAL_PARTITION -> wound; // Only cut() knows from whom.
      case DELAY, LOSS, STALLED_DISK, CLOCK_JUMP -> wound;
    };
  }

  private Wound terminate(Member victim) {
    if (!victim.terminate()) {
      ward.accuse(victim, "did not stop on SIGTERM");
      victim.kill();
    }
    return victim::start;
  }

  private static Wound pause(Member victim, Duration least) {
    victim.pause();
    long until = Time.after(least);
    return () -> {
      Time.await(least, () -> Time.now() >= until);
      victim.resume();
    };
  }

  private Wound rollBack(Member victim) {
    victim.kill();
    Folders.copy(backup(victim), victim.data());
    Folders.delete(backup(victim));
    return victim::start;
  }

  private Wound failSync(Member victim) {
    long failedBefore = shim().failedSyncs(victim);
    ward.excuse(victim);
    Wound wound = setDisk(victim, Disk.FAILING);
    return () -> {
      wound.close();
      if (shim().failedSyncs(victim) > failedBefore
          && !Time.await(Duration.ofSeconds(30), () -> !victim.isRunning())) {
        ward.accuse(victim, "went on after a failed sync");
      }
    };
  }

  private Wound setDisk(Member victim, Disk state) {
    shim().setDisk(victim, state);
    return () -> shim().setDisk(victim, Disk.HEALTHY);
  }

  private Wound cut(Member victim, List<? extends Member> strangers) {
    Wound wound =
        spoil(
            Trouble.CUT,
            (from, to) ->
                (from == victim && strangers.contains(to))
                    || (to == victim && strangers.contains(from)));
    return silences.between(victim, strangers, wound);
  }

  private Wound spoil(Trouble trouble, BiPredicate<Member, Member> links) {
    return shim().switchboard().spoil(trouble, links)::run;
  }

  private static Verdict spoil(Outage outage, Verdict usual) {
    int dice = ThreadLocalRandom.current().nextInt(3000);
    if (outage == Outage.SLOW_PROVIDER) {
      return new Verdict(usual.status(), usual.body(), dice);
    }
    return List.of(usual, Verdict.FAILURE, new Verdict(Answer.SILENCE, "", 0)).get(dice % 3);
  }

  private List<Member> someOthers(Member victim) {
    var others = new ArrayList<>(cluster.members());
    others.remove(victim);
    Collections.shuffle(others, random);
    return others.subList(0, (others.size() + 1) / 2);
  }

  private Wound recorded(Enum<?> kind, String victims, Supplier<Wound> strike) {
    long start = Time.now();
    String during = episode;
    Wound wound = strike.get();
    count = count() + 1;
    return () -> {
      wound.close();
      recorder.note(new Fault(start, Time.now(), Harm.words(kind), victims, during));
    };
  }

  private Path backup(Member member) {
    return cluster.folder().resolve(member.name() + "-backup");
  }

  private Shim shim() {
    return requireNonNull(shim, "this fault needs the shim");
  }
}
